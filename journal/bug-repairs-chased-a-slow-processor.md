# Repairs chased a processor that was behind (open)

**How it showed.** With variation and no other fault, a job had 7 new plans, where the swarm allows 6. It was delivered on time, no step ran twice, and `overfly check` passed.

**Found by.** The swarm, seed 14852031, at `ea84381`.

**Cause.** The job's last step waited behind slow steps of another job, and was slow itself. Its satellite said when it would end, and that went from 2,590 s to 2,597, 2,634,
2,948, 2,971 and 3,012. A repair takes that time as exact. It keeps each piece of the product that would still just get across before its contact closes, and moves only the others.
So a slip of 7 s pushed one more piece out of the contact, and called for one more repair. That explains six of the plans.
The first booked the step in the slot that it had before, though the satellite had said that it would be over 300 s late there, and so was broken as it was made.
`repeats_a_guess` forbids that only from the second repair on.

**Fix.** None yet. The estimate that a repair is built on should add slack to the end of a step that is behind, more with each repair, while a review goes on judging without it.
That may delay such products, and needs many varied seeds to judge. See also [lateness](lateness.md#not-done).

**Test.** `test_a_job_is_not_planned_again_for_each_slip_of_a_processor_that_is_behind`, which is expected to fail. Six jobs take three times their figures.
One has 7 new plans, each of which books its product's way down for the end that was last told. All six are on time.

**Cost.** None.
