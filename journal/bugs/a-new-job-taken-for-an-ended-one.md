# A new job was taken for one that had ended

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** Six jobs were cancelled, the records were lost, and the loss was accepted. Submitted again under their keys, all six came
about 3,100 s later than first planned, and healthy satellites were blamed.

**Found by.** A tester of ground control, on real processes.

**Cause.** For three hours a node refuses the commands and pieces of a job that has ended, and it knew that job by its key alone.

**Fix.** A plan's revision tells when the last loss before its job was accepted. An end that a node heard of before then does not apply to that job.

**Test.** `test_a_new_job_under_a_forgotten_key_is_not_taken_for_the_one_that_ended`.

**Cost.** None. Word of an end names only a key, so if it is still on its way when the loss is accepted, it can still set back a new job of that key.
