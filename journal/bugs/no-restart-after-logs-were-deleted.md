# No node started again once the logs had been deleted

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** After `logs/`, `meters/` or `disks/clock` was deleted under a running host, a node that died stayed down until the launcher was restarted.

**Found by.** A tester of faults on real processes.

**Cause.** Only the launcher's own start made them, and each new process opens them by name.

**Fix.** Each new process makes the two folders. The fork server keeps the clock's file open, and a child that finds it gone opens it through that descriptor.

**Test.** `test_a_node_starts_again_though_the_logs_the_meters_and_the_clock_have_been_deleted`.

**Cost.** None.
