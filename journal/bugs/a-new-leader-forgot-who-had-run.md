# A new leader took a restart on a new host for a first start

**Mechanism.** Leaders and shards. **Harm.** Wrong answer.

**How it showed.** If a host was replaced as the leader changed, its node's outage ended as `over`, and not as `restarted` (K76).

**Found by.** A review of the code (model-run).

**Cause.** A new host knows of no earlier start, and a new leader knew only the nodes that it had heard itself.

**Fix.** A leader's heartbeats hand down a bit for each node that any leader has heard.

**Test.** `test_a_start_on_a_new_host_is_a_restart_also_to_a_new_leader`.

**Cost.** A byte for eight nodes in each heartbeat to a control site. The bits are lost if all sites restart together.
