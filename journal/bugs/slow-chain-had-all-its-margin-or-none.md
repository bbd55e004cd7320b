# A chain of slow steps was booked with all of its margin or none

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** On an idle fleet, three steps each turned out to need half of an orbit's sunlight. Each was cut short in its turn, and the job failed four hours after its deadline.

**Found by.** The mender of [the bug before it](slow-chain-was-cut-in-its-own-slots.md), on more seeds.

**Cause.** After the first cut, the repair booked the other steps as if they had been as slow, and for half as long again. There was no plan for that before the job had to end.
So it fell back on their figures, which were a third of what they needed.

**Fix.** The repair lowers the margin of the other steps in five stages, down to none, and takes the first plan that it finds. The step that was cut keeps its own margin.
Nothing has changed on the satellites, which still cut a step before it takes another job's energy.

**Test.** `test_an_idle_fleet_delivers_a_job_whose_slow_steps_each_take_half_of_an_orbit_s_sunlight`.

**Cost.** Up to five more searches for the repair of a late job that has had a cut, and such a job holds longer slots. These are simulated jobs, alone on their fleet, each with the seeds from 1 on.

| job | `step_time` | seeds | delivered without cuts | before | now |
|---|---|---|---|---|---|
| 3 steps of about 720 s, due in 90 minutes | 3 to 4 | 12 | 12 | 5 | 12 |
| the same | 1 to 4 | 6 | 5 | 5 | 6 |
| the same, due in an hour | 3 to 4 | 6 | 2 | 3 | 6 |
| 4 steps of about 520 s, due in 90 minutes | 3 to 4 | 6 | 6 | 6 | 6 |

The first job was also delivered with the next 12 seeds, after one cut each. With only three lengths to try, it was delivered with 10 of the first 12.

That first cut cannot be avoided: a step must run without a break, and beyond its job's slots the energy may be promised to a job of which the satellite has yet to hear.
So the test's job is delivered two hours later than it would be without cuts, and a job with less than that to spare could still fail. None of those above did.

Other jobs did, which was [the next bug](slow-step-was-cut-twice.md).
