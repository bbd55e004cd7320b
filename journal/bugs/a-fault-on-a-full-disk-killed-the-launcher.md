# A link's fault on a full disk killed the launcher

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed.** Once the disk was full, setting a blackout ended the process that set it with SIGBUS.

**Found by.** The fault check, whose own injector died of it.

**Cause.** The files `link_faults` and `stats` are mapped into memory, and were made with holes. The first write to a hole needs a free block.

**Fix.** Both get their room when they are made.

**Test.** `test_a_mapped_file_needs_no_more_room_once_it_is_made`.

**Cost.** A few blocks. It does not help if the disk is full at the very start, or on a file system that copies on write.
