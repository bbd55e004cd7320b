# Repairs chased a processor that was behind

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** With variation and no other fault, a job had 7 new plans, where the swarm allows 6. It was delivered on time, no step ran twice, and `overfly check` passed.

**Found by.** The swarm, seed 14852031, at `ea84381`.

**Cause.** The job's last step waited behind slow steps of another job, and was slow itself. Its satellite said when it would end, and that went from 2,590 s to 2,597, 2,634,
2,948, 2,971 and 3,012. A repair takes that time as exact. It keeps each piece of the product that would still just get across before its contact closes, and moves only the others.
So a slip of 7 s pushed one more piece out of the contact, and called for one more repair. That explains six of the plans.
The first booked the step in the slot that it had before, though the satellite had said that it would be over 300 s late there, and so was broken as it was made.
`repeats_a_guess` forbids that only from the second repair on.

**Fix.** From a job's second repair on, the estimate that a repair is built on adds slack to the end of each step that is behind: 300 s, and twice as much each time, up to 2,400 s.
It takes at most half of the time that the job has to spare. A review goes on judging without it. `repeats_a_guess` is as it was, since a first repair may bring a late input sooner.

We played 96 runs: three fleets, 6 or 10 jobs over one place, and steps that take 2, 3, 4 or 0.5 to 3 times their figures. Of their 768 jobs none was late.

| slack | jobs with over 6 new plans | most new plans | mean wait, s | p95, s |
|---|---|---|---|---|
| none | 93 | 15 | 2,775 | 7,986 |
| 300 s from the third repair | 4 | 7 | 2,881 | 8,025 |
| **300 s from the second** | 0 | 6 | 2,829 | 7,875 |
| 600 s from the second | 0 | 6 | 2,917 | 8,191 |

**Test.** `test_a_job_is_not_planned_again_for_each_slip_of_a_processor_that_is_behind`. In the seed, that job now has 3 new plans.

**Cost.** The mean wait in those runs is 2% longer. This makes the bound hold in practice, and does not prove it: a job that is close to its deadline gets little slack.
See also [lateness](../lateness.md#not-done).
