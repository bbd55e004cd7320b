# The swarm took one commit for two

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by.** CI, in seed 100001000000003.

**How it showed.** The invariant `over-reservation` said that a repair was committed to storage that another job held.

**Cause.** On a slow disk, the closing of that other job and the repair that took its room went into one atomic commit. The invariant applied a commit's new plans before its deletions. The records never had both.

**Fix.** It first takes out the plans that the commit closes, as it already did for those that the commit replaces. Overfly itself is unchanged.

**Test.** `test_every_promise_holds_while_clocks_differ_and_disks_are_slow`, with the same seed.
