# One job crashed every leader

**How it showed (C2).** A valid chain of 500 steps lost its satellite. The leader's review of it raised a `RecursionError`, and so did each next leader's.

**Cause.** `JobEstimate._blame_unconfirmed` recursed twice for each step. Behind that, any exception about one job ended the leader's process.

**Fix.** The walk is a loop. And `JobRunner` now catches an exception from a job's controller, from planning its repair, from extending its storage,
from asking it to move or from closing it. It logs a `failure` of kind `internal_error` with the traceback, and raises an alarm. An error is no reason to delete data, so the job
keeps its saved plan, which may well deliver, and is looked at again. It fails, with that reason, only after three errors, once its product is overdue and
is not on the ground. Such an event stops any test or swarm seed at once, and `overfly check` fails the run.

**Tests.** `test_the_longest_chain_costs_a_repair_and_not_the_leader_when_its_satellite_is_lost`, and `tests/simulation/test_internal_errors.py`.

**Cost.** A new kind of `failure`. The history of a job that has had three errors lists no steps. An exception in a new leader's reading of the records still ends it,
since it could not tell what the job has reserved.

**Admission.** An exception there refuses that job, with a reason, and is logged in the same way: `test_a_job_whose_admission_raises_is_refused`. Once the job's plan
is committed, it still ends the leader, as only the records can tell whether the job was saved. No input is known that raises in either place.
