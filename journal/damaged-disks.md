# Damaged disks

Three faults were reproduced on real processes. One flipped bit in the archive's index gave 404 for a delivered job. A
missing product file crashed its site at every read. One bad byte in a satellite's SQLite header kept the whole fleet from
starting. Writing the tests found a fourth, which was worse: without `state.json`, `overfly up` took its folder for an
unfinished first start and erased every disk. `tests/cluster/test_damaged_nodes.py` has all four.

Data already had checksums from end to end. Keys, labels and SQLite's own structure had none.

## Proving that a key is absent

A checksum in each row catches a wrong row, but a 404 rests on a row that is not there. Only the last of these was built.

| option | why not, or why |
|---|---|
| `PRAGMA integrity_check` at a start | It says nothing about damage while a node runs, nor about a flipped label. |
| SQLite's checksum VFS | It is a C extension that Python's `sqlite3` does not come with, and it accepts a page that is intact but old. |
| every key in memory | A site's memory would grow with the archive, by a key for each of three rows a job. |
| each row names the next key | Every insert and delete would rewrite a second row. |
| **a sum of checksums for each range of 16 to 32 keys, in memory** | A miss reads one range. Lists are checked by the same sums. |

The sum over all ranges is stored with each commit, and a start reads every row to compare it. SQLite takes a damaged log for
one that ends early, and so goes back to an earlier commit without a word. That is safe, as a rollback is, but the operator
should hear of it. So commits are counted again in a small file, which is written after the sync and never synced.

The checksums were not enough. The damage campaign found two kinds of damage that stayed in use for good: a flipped key in the
table's cell, which SQLite never reads when the index has that column, and two blobs that shared a page. So `integrity_check`
runs as well, at a start and on a thread while the node runs.

## Why damage restarts the node

Carrying on would need every caller to cope with a row that vanishes between two calls. A restart needs two things only. The
archive counts from 0 again and rebuilds its indexes from the segments that it still has. And a bulky product that lacks a part
is not `kept`. All else already coped with a disk that is old or empty. Bad *data* restarts nothing, since a restart makes a
satellite refuse all that was planned for it, and a flipped piece is the commonest damage.

A salvage copies the database, gives the copy a fresh first page, and scans the table and its index from both ends, since a scan
stops at the first bad page. Damage to the table's root page loses all rows. Reading the pages without SQLite would do better
there, but would also bring back deleted rows from free pages, and the promises allow for a lost disk.

A satellite first told the ground of damage in one letter. A reboot before that letter had left lost the alarm, so the time of the
damage is now on its disk, and in every letter for six hours.

## What it costs

One process stored 2.5 KB, deleted an older row and synced, 3,000 times. Medians of three runs each, taken in turn on a machine
with a load average near 90:

| | processor time, µs | wall time, µs |
|---|---|---|
| without checksums | 252, 193, 227 | 1044, 572, 721 |
| with them | 368, 294, 312 | 1285, 753, 846 |

That is about 0.1 ms of processor time a commit, where the guards allow a stall of 40 ms. With 494 processes
(`benchmarks/disk_sync.py`) the load hid any difference: the median was 3 to 30 ms without checksums, and 7 to 61 ms with them.

With 200,000 rows, a start took 2.1 s of processor time, a salvage 10.6 s, a proven absence 0.17 ms and a step of the scrub 6 ms.

## Tests

The old tests killed a process, which loses nothing that it has written, so they passed with every sync turned off.
`test_power_cut.py` follows the system calls instead. It fails with `synchronous` at `OFF` or `NORMAL`, and without the sync of
a blob's file, of its folder or of the node's folder. Our first version missed the last of these: it listed the files that
existed after the run, and so took none for new.

In the swarm, `damage` kills a node and spoils rows on any of its shelves. They pass through the real checksums at the restart.
Damage that a running node finds ends in the same restart, so that part is tested on real files only: 1,200 random damages
to a stopped disk and 1,200 to an open one gave no wrong label, and no loss without an alarm
(`DAMAGE_SEEDS=1200 pytest tests/runtime/node/test_damage.py`).

1,200 seeds with this fault in the swarm, and 1,000 again after the check had been made stricter about blame, found nothing
(`python -m tests.swarm run --seeds 1200`). The first 400 seeds damage a satellite 154 times, a control site 46 times and a plain
station 10 times. With the archive's recount turned off, only one of those 400 fails, because few seeds damage an index after a job
has been archived. So `tests/simulation/test_damage.py` aims at that.

Not covered: the mapped files that a host's processes share while they run (clock, link faults, vitals, contact plan) are
trusted as memory is. Cutting SQLite's mapped `-shm` file kills the node, which restarts with nothing lost and no alarm.
