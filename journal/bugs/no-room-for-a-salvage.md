# No room was kept for a salvage

**Mechanism.** Disks and job records. **Harm.** Lost data.

**Found by.** A reading of the code during independent testing of storage (model-run).

**How it showed.** It was only inferred: one bad sector could keep a site down whose disk was under half full.

**Cause.** A salvage needs two more copies of the database, which holds every product under 256 kB.

**Fix.** What a disk has to spare now leaves out twice the size of its database's rows, and its free pages once, since the first copy has those too.

**Tests.** `test_room_is_kept_for_a_salvage_of_the_database` and `test_a_disk_with_room_to_spare_has_room_for_a_salvage`.

**Cost.** Products under 256 kB can fill only a third of a disk. Deleting them gives back half of what they took from the spare room. The first fix left the free pages out, for fear that admission could then never resume. That holds only if they count twice.
