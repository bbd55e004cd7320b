# A station named `ca` ended every start

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 2.

**How it showed.** The change was accepted, and `overfly up` then exited, at each later start too.

**Cause.** The name was checked only when keys were issued, and the supervisor let that error end it.

**Fix.** The API asks the issuer's own check before the commit. A node that can have no keys stays off with an alarm, and can be retired with `--give-up`. A folder that the bug had struck was started, and the station retired, in that way.

**Tests.** `test_a_fleet_file_may_not_change_everything`.

**Cost.** None.
