# `explain` put time and steps in the wrong place

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed** (W29). For a running fleet, `explain` showed a reboot between two steps as waiting for a processor, and showed
the latest plan's satellites though an earlier plan had made the product. For a record, it and `report` showed the wait for
daylight as uplink.

**Found by.** The review at `3e71279`.

**Cause.** Only a capture's wait was split at the plan that asked for it. A job forgot its earlier attempts at each repair. And
the walk took all the time before a command arrived for its uplink, though commands are held back on purpose.

**Fix.** Every wait is split at the plan that added the step's attempt. A job remembers the latest 200 attempts that repairs
replaced (`LiveJob.replaced`), and its history, which the console shows too, has those that made the product. If they are not
known, as in an older history, the plan's are marked as not used, and no times are given. The time before a plan's `uplink_s`
counts as waiting for access.

**Test.** `tests/reports/test_explain_faults.py`.

**Cost.** A repaired job's entry in the records is larger, by one new field with a default. The routes of a replaced plan are not
kept.

**Found later.** In a record, any command of a new plan made the wait before it a repair, even if it changed nothing there. Now `ordered` lists the steps
that have new `tasks` and `transfers`, and only those count. Time in which all of a node's processors were busy is a queue in any case, which also mends most
of it for older records. The tests are in `tests/audit/test_critical_path.py`, from
`test_a_step_that_waits_for_a_busy_processor_is_not_under_repair_though_a_new_command_comes` on. The cost is those two fields.
