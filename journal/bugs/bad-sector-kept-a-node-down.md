# A bad sector kept a node down for ever

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed.** A node whose database had a sector that stayed unreadable failed at every start, until its disk was replaced.

**Found by.** Not recorded; it was found while other bugs were being fixed.

**Causes.** A salvage began with a copy of the whole database, and gave up at a read error, since that might pass. And a bad sector in the database's header
or log never led to a salvage at all: while it opens a database, SQLite reports `EIO` with a code of its own, `SQLITE_IOERR_CORRUPTFS`.

**Fix.** That code counts as damage. After eight failed starts the salvage copies the sectors that can be read, and goes on with zeros for the others, as
`ddrescue` does. Nothing is destroyed for that. The old files stay in `unreadable/`, and the node tries their sectors again at each start and while it runs.
If one yields, the node restarts, and the salvage brings back the pieces, products and segments that it had hidden. It replaces nothing that was written since,
and takes no row twice, so what the node has deleted stays deleted. If a loss was accepted meanwhile, a product that is back gets a record again.

**Found on the way.**

- A bad sector in the count of commits, in a gauge, or in a small file that has a spare, stopped a start too.
- A salvage deleted the old log before the new database was in its place. A kill between the two lost the commits of that log. The new database now gets a
  name of its own first, and the next salvage finishes the move.

**The event log.** A tester of this fix found, on real processes, that a bad sector at the end of a node's event log kept the node down, and with a site the whole fleet.
One in an older log stopped the rotation. Such a log is now replaced by a copy of its readable lines, and kept in `events-unreadable/`:
`test_a_bad_sector_in_an_event_log_costs_only_its_own_lines`, `test_a_bad_sector_in_an_old_event_log_does_not_stop_the_rotation`.

**Tests.** `test_a_sector_that_stays_unreadable_does_not_keep_a_disk_from_opening`, and `tests/runtime/node/test_bad_sectors.py`. Those cannot make SQLite's own
reads fail, so we also failed chosen sectors in the C library. Without the new code for SQLite's error, 18 of 40 such disks still stayed down. With it, all of 60
opened, and each had all its bytes back once the sectors could be read.

**Cost.** About 25 s before the node goes on. `unreadable/` takes the room of two databases, and holds on to the files that the node had, until the last sector
has been read or an operator deletes it. The node's file system must have hard links. Pieces that came back could [overfill a store](hidden-pieces-overfilled-a-store.md).
