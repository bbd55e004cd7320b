# An order took an outsider's job

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**How it showed.** Desk 3: a former member submitted jobs under the keys of a team's waiting parts. One order was then `delivered` with his picture,
and another cancelled his job.

**Found by.** Independent testing of the order desk (model-run).

**Cause.** Parts and jobs were matched by key alone.

**Fix.** A part's job must have its order's owner. If another's job has the key, the part takes the next, which is a hash of the last, so that a
restore finds it again. The desk checks the owner before it cancels a job.

**Test.** `test_an_outsiders_job_under_a_parts_key_and_the_order_leave_each_other_alone` in `tests/desk/test_clerk.py`.

**Cost.** The `job` of a waiting part can change. A cancellation takes one more read.
