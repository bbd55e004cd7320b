# A chain of slow steps was cut short in slots that were its own

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** On an idle fleet with small batteries, a job whose steps were up to four times slow failed, four hours after its deadline. It had been delivered before
[slow steps were cut short](slow-step-took-energy.md).

**Found by.** A tester of an earlier fix, on real processes. It was what [the first answer](slow-step-failed-on-full-batteries.md) left.

**Cause.** There were two.

- All that a step drew beyond its own slot counted against the margin, even in the slot of the next step, which was waiting for it. Ground control had booked that energy for the same job and processor.
- A repair booked only the step that had been cut for longer. So each later step was cut in its turn, and each cut could cost an orbit.

**Fix.** A step may draw in any slot that its job has on that processor. A new command takes away the slots that it has moved, unless they have begun, just as ground control does.
So no other job's energy is at stake. And if the repair after a cut is late, it books the job's other steps as if they had been as slow, up to four times their figures, where that fits.

**Test.** `test_an_idle_fleet_delivers_a_job_whose_slow_steps_need_more_than_a_battery_holds` and the one after it, and `test_a_slow_step_may_draw_in_the_slot_of_its_job_s_next_step`
and the three after it.

**Cost.** One more search for such a repair, and longer slots than the job may need. These are simulated jobs, alone on their fleet, each with the seeds from 1 on.

| job | `step_time` | seeds | delivered without cuts | before | now |
|---|---|---|---|---|---|
| 20 steps of 200 s, the 500 Wh battery of that page | 1 to 4 | 12 | 12 | 2 | 12 |
| 10 steps of 300 s, the same battery | 1 to 4 | 12 | 12 | 4 | 12 |
| 2 steps of about 760 s, 100 Wh usable | 3 to 4 | 33 | 33 | 22 | 33 |
| 3 steps of about 720 s, the same battery, due in 90 minutes | 3 to 4 | 12 | 12 | not run | 5 |

Booking the longest slot that fits, or twice what a step had run, was tried too, and gained next to nothing.

The last row was [the next bug](slow-chain-had-all-its-margin-or-none.md).
