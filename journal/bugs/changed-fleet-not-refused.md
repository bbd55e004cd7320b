# A changed fleet was accepted with jobs under way

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**How it showed (C27).** With a job under way, the hosts were stopped, the leader's last, and a satellite was retired. No host refused the
new fleet, and every leader crashed.

**Found by.** The review at `3e71279`.

**Cause.** Only the leader's host counted as `busy`, and that site had resigned when it lost its majority.

**Fix.** The leader's heartbeat says how many jobs are open. Each control site is `busy` until it hears that there are none, also across
its own restart and its host's. In case all of that is bypassed, a winner that finds a plan for a node that is gone reports
`fleet_changed` and stands aside. The records are then untouched, so the earlier bundles still work.

**Test.** `test_a_changed_fleet_is_refused_by_a_host_that_stopped_last_or_has_since_run_alone`, in `tests/cluster/test_hosts.py`, and
`test_no_site_leads_or_crashes_with_a_plan_for_a_retired_satellite`, in `tests/simulation/test_retired_nodes.py`.

**Cost.** A new field in the heartbeat. The host of a site that was down when the last jobs ended refuses the new fleet too, until its
`status.json` is deleted.
