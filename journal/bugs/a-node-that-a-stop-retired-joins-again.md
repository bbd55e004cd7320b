# A node that a stop has retired can join again

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A change at the next start left out two nodes. When the older file was handed to the running fleet, both joined again under their names.

**Cause.** A start notes as retired only the nodes that left in a version, and not those that the stated file leaves out.

**Still open.** No fix was tried.

**Test.** `tests/known_issues/test_given_out.py`.
