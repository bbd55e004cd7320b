# A disk that had gone crashed its station

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed.** In a fault check with large products, a site's folder was erased while it ran. The site ended with a traceback
and a `crash`, where it should have reported a damaged disk.

**Cause.** A station that holds many bytes for others asks at each heartbeat how much of its disk is free, and that call failed.

**Fix.** A disk that cannot be asked has no room. Its scrub then finds that its files are missing, as it does at any other node.

**Test.** `test_a_disk_that_has_gone_has_no_room`.
