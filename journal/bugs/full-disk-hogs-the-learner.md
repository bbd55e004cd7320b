# A site with a full disk kept the others from rejoining

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed (C11).** One site of five had no room for etcd's log. After two others had rebooted, all four healthy sites answered 503.

**Found by.** The review at `3e71279`.

**Cause.** etcd allows one learner at a time. The full site kept its place during the pause after each failure, and then, being first by
name, got it again.

**Fix.** A member that fails to start gives up its label at once. The leader's site counts each site's tries: the one with the fewest is
added first, and a learner that has failed before is removed for a site that has failed less often. So neither a site that fails quickly
nor one that never catches up can keep the place.

**Test.** `test_a_site_whose_etcd_cannot_start_keeps_no_other_from_rejoining`, in `tests/cluster/test_etcd_faults.py`, and
`test_a_site_that_keeps_failing_to_join_gives_way`, in `tests/runtime/etcd/test_rules.py`.

**Cost.** A site on its second try may have to start over once for each other site that joins meanwhile.
