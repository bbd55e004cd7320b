# No site served while etcd's leader could send only small packets

**Mechanism.** Disks and job records. **Harm.** Other broken promise.

**How it showed.** Of three sites, the one with etcd's leader could send no packet of over 1,400 bytes. All three answered 503 for as long as that lasted.

**Found by.** A tester of [an earlier fix](product-site-took-no-job-data.md), on real processes.

**Cause.** Raft's heartbeats are small and have a connection of their own, so no follower called an election, though the leader's appends never arrived.
A site judged its member by a linearizable read, which needs only heartbeats. So none stood down.

**Fix.** The leader's site watches Raft's commit index (`runtime/etcd/stall.py`). If that stands still, the site proposes entries that change nothing. If it stands still for about 25 s
all the same, the member stands down. Only time in which reads succeed counts, so a slow disk is no stall. And only time in which the other voters would make a quorum counts,
so a lone founder or the leader of a bare majority stays: without it the quorum would be lost until every site is back. Handing the leadership over would not work, since the successor must first get the log.

**Test.** `test_a_leader_whose_heartbeats_arrive_but_not_its_appends_gives_way`, `test_only_a_stalled_leader_gives_way`, `test_a_member_can_be_spared_only_if_the_others_make_a_quorum`.

**Cost.** Submissions still got 503 for about 28 s. A cluster without any write adds an empty entry to its log every 6 s.
A leader whose lines are so slow that one entry takes over 20 s to reach a majority is replaced too.

**What that left.** The wait outlasted the 20 s that `test_the_records_take_a_write_though_one_site_can_send_no_large_packet` allows, and nothing told an operator why.

## Later: probe the path

The watch mended the case, a leader, and not the rule: a path that cannot carry the log is no path. The sites already ask each other for their status, and close Raft's tunnels to
one that does not answer. Now 9,000 bytes cross each of those connections both ways, at first and then once a second (`runtime/etcd/exchange.py`). A site behind such a path is then simply cut off, whether it leads
or not, and the others elect a leader as they do for any cut. After two lost probes in a row, each just after a small answer, they log `narrow_path`.

`stall.py`, `rules.can_be_spared` and their two tests went, and the test above passes. The probes cost 72 kB a second in each direction at each of five sites.
A filter that blocked large packets on Raft's port alone would not be seen.
