# No room was kept for a salvage

**Found by.** A reading of the code during independent testing of storage (model-run).

**How it showed.** It was only inferred: one bad sector could keep a site down whose disk was under half full.

**Cause.** A salvage needs two more copies of the database, which holds every product under 256 kB.

**Fix.** What a disk has to spare now leaves out twice the size of its database's rows.

**Tests.** `test_room_is_kept_for_a_salvage_of_the_database`.

**Cost.** Products under 256 kB can fill only a third of a disk. A salvage also copies the database's free pages, for which no room is kept, since admission could then never resume.
