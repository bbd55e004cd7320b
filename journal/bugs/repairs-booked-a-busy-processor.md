# One repair after another booked a processor that was behind

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** With steps that took up to three times their figures, and no fault, a job had seven new plans. Five put its steps back in the
same slots, and each time the satellite answered that they would run four minutes late and miss their contact.

**Found by.** The swarm, seed 13439141.

**Cause.** A repair that keeps a late step is compared with one that plans it afresh, or makes the product again. The ledger does not show what a
processor has yet to catch up with, so the old slot looked free, and that plan won.

**Fix.** Once a job has been repaired, such a plan is not preferred if it has a late step end, on the same node, sooner than that node has said it can.
A first repair may still try, since the step may be late only for an input that can come another way.

**Test.** `test_a_second_repair_books_no_step_for_a_time_that_its_satellite_cannot_keep`.

**Cost.** In that seed the job had three new plans, and was delivered at the same time. A second repair can miss a faster plan that brings a late input sooner.
