# A filter on Raft's port alone went unseen

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by** a review of the code (model-run), as K40.

**How it showed.** If etcd's leader could send no large packets on Raft's port, no site could write for as long as that lasted.

**Cause.** Only the connection for statuses was probed.

**Fix.** Each site also sends a probe to every other's port for Raft (`runtime/etcd/raft_paths.py`). After three are lost in a row, while that site tells its status, it counts as cut off and `narrow_path` is logged.

**What failed.** At first the probes ended at once on a lone site, which has no paths, and took its member with them. The tests of one-site fleets showed that.

**Test.** `test_a_leader_whose_heartbeats_arrive_but_not_its_appends_gives_way[filtered]`.

**Cost.** Twice the traffic of probes, and one more connection between each two sites. It takes about ten seconds to notice.
