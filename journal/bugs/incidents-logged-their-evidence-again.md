# Each change of an incident logged all of its evidence again

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** While [the satellites' hosts were overloaded](the-satellites-stayed-overloaded.md), one leader logged 100,216 `incident` events of 4 kB each.
They were 407 MB, and 97% of its host's record, so they rotated other evidence out of the log.

**Found by.** A day of Kestrel on twelve machines, in independent testing (model-run).

**Cause.** An incident is logged whenever it sets another job back. The event named only the new jobs, but repeated every failure that was kept as evidence, each with the nodes that it was about.

**Fix.** An event has only the evidence that has been added since the incident's last event. `overfly incidents` still shows all of it.

**Test.** `test_each_piece_of_evidence_is_logged_once_however_many_jobs_follow`, in `tests/ground/estimation/test_incident_log.py`.
