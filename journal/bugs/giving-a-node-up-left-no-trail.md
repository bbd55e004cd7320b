# Giving a node up left no trail

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** After `overfly fleet change --give-up`, the audit trail did not say who had given up the node's data.

**Cause.** Only new versions and waiting updates got entries, and this changes a version that exists.

**Fix.** The same commit writes a `fleet_changed` entry that names the nodes. A repeat and a dry run write none.

**Tests.** `test_the_trail_says_once_who_gave_a_satellite_up`.

**Cost.** None is known.
