# One job crashed every leader

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed (C2).** A valid chain of 500 steps lost its satellite. The leader's review of it raised a `RecursionError`, and so did each next leader's.

**Found by.** The review at `3e71279`.

**Cause.** `JobEstimate._blame_unconfirmed` recursed twice for each step. Behind that, any exception about one job ended the leader's process.

**Fix.** The walk is a loop. And `JobRunner` now catches an exception from a job's controller, from planning its repair, from extending its storage,
from asking it to move or from closing it. It logs a `failure` of kind `internal_error` with the traceback, and raises an alarm. An error is no reason to delete data, so the job
keeps its saved plan, which may well deliver, and is looked at again. It fails, with that reason, only after three errors, once its product is overdue and
is not on the ground. Such an event stops any test or swarm seed at once, and `overfly check` fails the run.

**Tests.** `test_the_longest_chain_costs_a_repair_and_not_the_leader_when_its_satellite_is_lost`, and `tests/simulation/test_internal_errors.py`.

**Cost.** A new kind of `failure`. The history of a job that has had three errors lists no steps.

**Admission.** An exception there refuses that job, with a reason, and is logged in the same way: `test_a_job_whose_admission_raises_is_refused`. If the job's plan
is already committed, it leaves the ledger again, and the moves that it caused are saved: `test_a_job_that_has_a_plan_and_cannot_be_saved_is_refused`. For that the job's entries are encoded
once before they are written. A telecommand that cannot be sent counts as lost.

**Taking a job on.** An exception as a leader decoded a job's plan, reserved it or made its controller still ended every leader in turn. Such a job now goes without a controller
(`ground/jobs/unfollowed.py`). Its satellites keep to the saved plan, and a later leader may take it on. Once its product is overdue it fails with that reason, and the stations keep the
product: `test_a_job_that_a_new_leader_cannot_take_on_fails_with_that_reason`. Until then it cannot be cancelled, and a plan that could not be reserved may clash with new ones. A job whose status
itself cannot be read is logged and left as it is, since it may have been delivered. No input is known that raises in any of these places, so the tests plant their errors.
So these are no open bugs, but the bounds on what a future one could do.
