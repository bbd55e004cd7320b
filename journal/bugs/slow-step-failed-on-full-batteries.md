# A slow step failed its job on full batteries

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** An idle fleet had batteries of 2,000 Wh, never under 1,942. One job of 20 steps, each up to four times slow, failed because
"the batteries have too little energy left". It had been delivered before [slow steps were cut short](slow-step-took-energy.md).

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** There were two.

- The planner checked that a battery is full again within four hours of each step as it placed that step, but not what the later steps did to that. The check of the whole plan
  then threw it away. Every search found the same plan, so a long chain could never be repaired, nor admitted. That was so before, but the old plan ran on meanwhile.
- A step was cut short a minute past its slot, however much of the battery was beyond the reach of any plan.

**Fix.** If the check of the whole plan fails, the planner searches again, and now puts off each load until the earlier ones are still borne. And the margin for work outside
slots is as wide as half of what no plan can book, and the array can refill in the two hours of grace. A satellite whose gauge is old allows for that wider margin.

**Test.** `test_a_long_chain_of_steps_pauses_for_its_battery_to_be_full_again` in `tests/planning/test_flight.py`, and the two of a large battery in `tests/satellite/test_flight.py`.

**Cost.** A second search, where there used to be a refusal. The same job was simulated with five seeds of `step_time = [1, 4]`:

| battery, of which usable | processor | delivered |
|---|---|---|
| 2,000 Wh, 1,780 | 300 W | 5 |
| 320 Wh, 100 | 60 W | 5 |
| 500 Wh, 280 | 300 W | 1 |

In the last row the job turns out to need three times what its battery holds, and a plan can book all of that battery. So each slow step was still cut short, and cost a repair.
With steps left to run on, as they once were, 3 of those 5 were delivered.

That was [the next bug](slow-chain-was-cut-in-its-own-slots.md).
