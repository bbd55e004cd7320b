# A loan took room that one of two unsaved plans needed

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by** the swarm, in seed 100001000000003, once it had slow disks.

**How it showed.** A repair was written although the records had no room for it in one satellite's store.

**Cause.** Two repairs were committed and not yet saved when that satellite got a loan. The loan fitted if both were saved, and if neither was. Then only one was.

**Fix.** A loan leaves room for both the old and the new reservations of every unsaved change.

**Test.** `test_every_promise_holds_while_clocks_differ_and_disks_are_slow` plays that seed.

**Cost.** A loan may be smaller for as long as a repair that uses its store is unsaved.
