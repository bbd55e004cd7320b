# A slow first start was listed as a restart

**Mechanism.** Hosts and input files. **Harm.** Wrong answer.

**How it showed.** `test_a_first_start_is_no_restart_and_a_second_is` failed once in CI, after passing in several whole runs: a control site of a new cluster had a `restarted` incident.

**Cause, by reading.** The run's logs were not kept. The leader took a node's start for its first only while `Membership.is_founding` held. That flag answers another question, whether
a first start was undisturbed, and one late heartbeat clears it. Any node that was first heard after that counted as restarted.

**Fix.** The fact is carried, and no longer inferred. A node's host knows whether it has run that node before, and heartbeats and telemetry say so.
A replaced host knows of no earlier start either, so the leader believes it only of a node that it has never heard.

**Test.** `test_a_start_on_a_new_host_is_a_restart_only_of_a_node_that_had_been_heard` fails with the old rule. The test that failed in CI passed our one run with that rule, so the cause of that failure is still unproven.
`test_a_late_first_start_is_no_restart_and_an_operator_sees_hosts_die` fails if real hosts do not say that a start is their first.

**Cost.** One field in each of the two messages.

**Later.** The list of nodes that have been heard was only in memory, and was lost if all sites restarted. It is now saved within five mission minutes of each addition:
`test_an_outage_ends_as_restarted_if_a_host_is_replaced_while_all_sites_restart`.

**What is left.** Nobody can tell the restart of a satellite
that has never been heard from a late first start. `tests/known_issues/test_new_hosts.py` shows that.
