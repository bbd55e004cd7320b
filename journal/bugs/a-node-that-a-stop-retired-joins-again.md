# A node that a stop has retired can join again

**Mechanism.** Changes of the fleet. **Harm.** Other broken promise.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A change at the next start left out two nodes. When the older file was handed to the running fleet, both joined again under their names.

**Cause.** A start notes as retired only the nodes that left in a version, and not those that the stated file leaves out.

**Fix.** The records keep the names in the fleet file. A start on a stated file notes as retired those that it leaves out, and so too the nodes that had joined under the earlier file.
Release 0.4.0 did not record the names, so a node of the file that is left out in the very stop of the upgrade is not noted.

**Test.** `tests/simulation/test_stops.py`: `test_a_node_that_a_stop_has_retired_does_not_join_again`.
