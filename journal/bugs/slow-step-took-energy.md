# A slow step took a later job's energy

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (the rest of B11). In the shadow, a step took 1.9 times its figure, and the battery bore that. Another job's step, which was booked
on the same energy, was refused as `battery_low`. Ten steps that were each 14 s slow did the same.

**Found by.** The review at `3e71279`.

**Cause.** Only steps that were out of their slots, or suspended, were held to the margin that no plan books. And the 15 s that every task is granted
beyond its slot were counted as booked, so they could add up without limit.

**Fix.** All that is drawn beyond the length of a slot counts against the margin, at every moment of the step and not only at its end. A step that needs
more is cut short, and logged as `slow_step` and `battery_low` for its own job. It would be as slow in every attempt, so its satellite reports how long it
ran, and the repair books 1.5 times that, or just that if there is no such plan. In the Sun, with a full battery, nothing is cut short.

Such work may now take 59 of the margin's 64 s, and not 48. For that, a task in its slot starts with a grant of 4 s if the battery cannot bear 15.

**Tests.** `test_a_slow_step_leaves_the_energy_to_a_later_job` and the two after it in `tests/satellite/test_flight.py`, and the last in
`tests/simulation/test_untouched_jobs.py`.

**Cost.** A step that is cut short loses its work, even if it was nearly done. Reports have one more field, `cut_short_s`. These are the swarm's 56 seeds from
55,000,000, which have flight limits and vary, and 925 jobs. The second row also has [the next fix](host-was-down-before-a-booking.md). Faults aim by events, so the rows do not meet the same ones.

| | admitted | late | failed | new plans | `battery_low` |
|---|---|---|---|---|---|
| `c4e6f67` | 874 | 36 | 0 | 496 | 0 |
| with both fixes | 869 | 37 | 0 | 592 | 17 |
