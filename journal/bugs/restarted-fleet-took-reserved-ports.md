# A fleet that started again took ports that another had reserved

**Mechanism.** Hosts and input files. **Harm.** Other broken promise.

**How it showed.** Two fleets on one machine could be given the same port, if one was starting and the other started again from its data folder.

**Found by.** Not recorded; it was found while other bugs were being fixed.

**Cause.** A port is reserved by a socket that is bound and never listens. A fleet that starts again binds its earlier ports in the way that a node does, which no such reservation prevents.

**Fix.** A fleet first claims the port's block of eight, by a name in Linux's abstract namespace. Only one process can hold a name, and it is free again when that one ends.

**Test.** `test_a_fleet_that_starts_again_takes_no_port_that_another_has_reserved_and_not_yet_used`. The test of a port that was taken meanwhile now lets its first fleet stop before the second starts.

**Cost.** One more open file for each block. A fleet that starts again gets other ports wherever another has claimed the block. Systems other than Linux have no such names, and are as before.
