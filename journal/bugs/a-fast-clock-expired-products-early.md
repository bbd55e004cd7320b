# A clock that was a little ahead expired products early

**Mechanism.** Clocks. **Harm.** Wrong answer.

**Found by.** The swarm, in seed 110100040300965 and four others with removals and uneven hosts.

**How it showed.** The horizon of expiry moved up to two seconds further than the policy allowed.

**Cause.** A site took the earlier of its own time and the leader's. Both may be ahead by the skew that the manual allows.

**Fix.** The horizon is counted from a time that has surely passed, which is that skew earlier.

**Test.** `test_sites_whose_clocks_are_as_far_ahead_as_allowed_expire_nothing_early`.

**Cost.** Products are kept for two more seconds.
