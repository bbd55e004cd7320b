# Unreadable files kept `overfly up` from coming up

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**How it showed.** A bad sector in a cached contact table ended the launcher. With one in every site's database, the sites salvaged and served, but `endpoints.json` was never written.

**Found by.** A tester of [an earlier fix](bad-sector-kept-a-node-down.md), on real processes. Its mender found the last four rows, reading the code.

**Cause** and **fix.**

| what | it used to | it now |
|---|---|---|
| a cached contact table | raise the error | is made again |
| a node that needs nine starts to salvage | count as `cannot_start` for ever, from the fourth | counts once it is ready |
| a host with only such nodes | exit at their fourth start | waits for the salvage |
| the log of a node that cannot start | end the launcher, which quotes it | is not quoted |
| the stats that a killed launcher leaves | be mapped, where a bad sector is a fatal signal | are left out, as damaged ones are |
| a large log or meter | keep all later files from the archive | is left, with an alarm that names it |

**Test.** `test_no_unreadable_file_of_the_launcher_keeps_the_fleet_from_starting`, `test_nodes_that_start_only_after_many_tries_at_a_salvage_are_announced` and
`test_a_log_that_cannot_be_read_keeps_no_other_file_from_the_archive`.

**Cost.** A host whose nodes can never finish their salvage stays up and reports `cannot_start`, where it exited.
