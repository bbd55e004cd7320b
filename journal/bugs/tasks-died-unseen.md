# Background tasks could die unseen

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**Found by** a review of the code (model-run), as K35. K33, a host that once ended with code 0 after a freeze, came from a fault check.

**How it showed.** No trigger is known. An exception would have ended a station's listener, its line to a peer or a host's following of the wall clock, without a word.

**Cause.** asyncio reports a task's exception only when the task is collected, and these were kept in fields.

**Fix.** Every task that nobody awaits starts through `start_duty`, which reports its failure at once. A node then logs a crash and is started again. A launcher ends with that error.
A leader's standing duties end its term if they fail, and the next term starts them anew.
A launcher already ended with code 0 only for a signal, which it names. We found no other cause for K33.

**Tests.** `tests/runtime/test_duties.py`, `test_a_station_does_not_go_on_without_its_stand_in`, and for K33 `tests/runtime/test_until_signalled.py`.

**Cost.** A bug in such a task now restarts its node.
