# The sites that stopped last had no incident

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** One site was stopped, then two more, and all three were started again. Only the first had an incident.

**Found by.** Independent testing of the console (model-run).

**Cause.** A new leader took any restart from over 300 mission seconds before its term to have been told by the last leader. On a fast clock, the election after a start takes longer than that.

**Fix.** Those 300 seconds count back from the last heartbeat of the last leader, or else from the new leader's own start.

**Test.** `test_each_site_that_was_down_has_one_incident_though_the_next_leader_is_long_in_coming`.

**What remains.** No incident stands for the time without a leader.
