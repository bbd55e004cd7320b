# Hosts did not follow the roster back

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** An accepted loss forgot the fleet's versions. Retired nodes were members again but stayed off, and those that had joined ran on. The same change, made again, never settled, and its new nodes rejected their contacts.

**Cause.** A host switched each node on or off only once. A node also trusted its own disk on when it had joined or retired.

**Fix.** A host runs just the members of the latest notice, and restarts a node that has joined in another version. That node drops the versions which disagree, and one that serves again forgets its retirement.
A notice that is damaged or out of date changes nothing.

**Tests.** `test_a_change_that_an_accepted_loss_has_forgotten_can_be_made_again`, and the last two in `tests/dtn/test_almanac_keeper.py`.

**Cost.** A node whose retirement the records have lost serves again, until it is retired once more.
