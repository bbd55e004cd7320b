# No site served while etcd's leader could send only small packets

This bug is open.

**How it showed.** One of three sites could send no packet over 1,400 bytes. If it had etcd's leader, all three answered 503 for as long as that lasted, with no alarm.
The same fault at another site did no such harm.

**Found by.** A tester of [an earlier fix](bug-product-site-took-no-job-data.md), on real processes.

**Cause.** As far as reading tells: Raft's heartbeats are small and have a connection of their own, so the leader stays in office though its appends never arrive.
`Member._check` proves a quorum by a linearizable read, which needs only heartbeats. So every member looks well, and none stands down.

**Fix.** None has been written. Handing the lead over would not work, since etcd first brings the successor's log up to date. The leader would have to stand down
once its writes have failed for some time while its reads work. An overloaded cluster or a slow disk looks the same, and would lose one leader after another,
so that rule needs trials under load first.

**Test.** `test_the_records_take_a_write_though_one_site_can_send_no_large_packet` shows it on three real members. It is expected to fail where that site leads.
