# The damage campaign

Issue 11 showed that one flipped bit could turn a delivered job into a 404 at every site. The simulator cannot show that this
is mended, since it stands in for SQLite and etcd. `tests/campaign/` damages the real files, and judges the fleet from outside.

## What is promised, and how it is checked

| promise | from | check |
|---|---|---|
| Damage never changes an answer. | contract, promise 1 | An admission, a final record and a token's role are the same in every answer. No 500. |
| No job vanishes. 404 is only for a key that was never admitted. | contract, promise 1 and section 4 | No 404, no list that lacks a job, and every job ends. |
| A key is admitted once. | contract, section 2 | Two clients race to submit. Later they repeat it, and send another job under its key. |
| Status never moves backward, and an ending is for good. | promise 4 | All answers and lists, ordered on one clock. |
| A product is always the same bytes. | promise 3, section 4 | Each download against the others, and against the record's checksum. |
| A revoked token stays revoked. | issue 11, `docs/security.md` | Tokens are made, used and revoked all along. |
| Records survive two damaged disks between repairs, and products one. | promise 1 | Each round damages etcd's files at two sites, and the store of one. No loss may be reported. |
| A lost or corrupt copy is made again. | `docs/promises.md` | The bytes of every product are found on two ground disks. |
| A damaged node heals by itself. | issue 11 | Within 120 s all nodes stay up, their databases are sound, and every site answers for every job. |
| Damage never spreads to another node. | promise 1 | A node that was never damaged never crashes, and no station's store is unsound. |
| A damaged node raises an alarm. | issue 11 | Counted, but not demanded: most bytes of a database are stale, and damage to them is harmless. |

The promises about custody, deadlines and the eight faults are left to `overfly check` and the swarm.

## Choices

- **Files are found by walking a node's folder**, so a new kind of file is damaged without anyone adding it. The kinds that
  have been hit least are the likeliest.
- **An aimed change is usually made at every place where the word occurs**, because one place is most often a stale page.
  It is often repeated at the second site, so that two bad copies agree.
- **Healing is judged on a copy of the disk.** A node answers from its caches, and fetches from other sites what it lacks,
  so right answers do not show that it has been repaired. Both findings below were visible only in this way.
- **Some rounds restart nothing.** A restart makes a node check its disk, and would hide damage that lies unnoticed.
- **A small fleet in a high orbit** delivers a job within seconds of wall time. It takes about 1.4 cores, so six run side by side.

## Results

| code | damages | fleets that failed | how |
|---|---|---|---|
| `1170729`, with no damage done | 0 | 0 of 2 | |
| `1170729` | 365 | 16 of 16 | None healed to the end. Five also gave wrong answers. |
| `7708da8`, with checksums on rows and records | 473 | 4 of 6 | No wrong answer, but four stores stayed unsound. |
| `79edb5e`, which also checks a database's structure | 661 | 0 of 6 | |

The last two rows are `python -m tests.campaign OUT --rounds 18`, which is now the default. The first two are of the campaign's earliest versions, with `--python`
naming the old code, and for the damaged fleets `--patience 60`. A fleet's trial ends at the first round from which it does not heal.

At `1170729`, nodes crashed in a loop or went on writing to a deleted database. Delivered jobs went back to `capturing` or
became `cancelled`, an admitted key got 404, and lists showed a key that nobody had submitted.

At `7708da8` a node read its rows only through the index, and so never noticed two kinds of damage: a flipped key in the table's
own copy of a row, and two blobs whose chains of pages had come to share one. `79edb5e` has it check the database's structure too.

The run at `79edb5e` took 628 s, on 32 cores that were shared with other work. Clients made 390,145 calls, of which 12,646 got
503 or no answer. Of 2,565 jobs, 229 were cancelled by their clients and all others delivered. No product was lost. Nodes raised
267 `damaged` alarms, and their processes ended 62 times unasked. A round took 23 s at the median and 61 s at most, with its restarts
and checks. Each of the nine ways to damage and restart was played 12 times.

| node | file | flip bit | flip header | overwrite | cut off | delete bytes | delete file | delete folder | aim: key | aim: status | aim: token | aim: checksum | aim: product | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| control site | `blobs/*` | 2 |  | 5 | 4 | 1 |  |  |  |  |  |  | 4 | 16 |
| control site | `commits` | 3 | 3 | 1 | 2 | 2 | 2 | 3 |  |  |  |  |  | 16 |
| control site | `disk.sqlite-shm` | 1 | 2 | 4 | 1 | 2 | 5 |  |  |  |  |  |  | 15 |
| control site | `disk.sqlite-wal` | 3 | 4 | 2 | 2 | 1 | 3 | 2 | 12 | 8 |  |  |  | 37 |
| control site | `disk.sqlite` | 3 | 4 | 5 | 1 | 3 | 3 |  | 9 | 5 |  |  | 2 | 35 |
| control site | `etcd/etcd.log` |  |  |  |  |  | 8 |  |  |  |  |  |  | 8 |
| control site | `etcd/generation` | 5 | 2 | 2 | 5 | 1 | 2 | 1 |  |  |  |  |  | 18 |
| control site | `etcd/seat-*/checkpoint` | 3 | 1 | 5 | 1 | 4 | 2 |  | 22 | 12 | 2 | 4 |  | 56 |
| control site | `etcd/seat-*/member/snap/*.snap` |  | 1 |  | 2 | 1 |  |  |  |  |  |  |  | 4 |
| control site | `etcd/seat-*/member/snap/db` | 4 | 2 | 2 | 8 | 3 | 1 |  | 14 | 17 | 3 | 2 |  | 56 |
| control site | `etcd/seat-*/member/wal/*.tmp` | 1 | 4 | 4 | 3 |  | 2 | 2 |  |  |  |  |  | 16 |
| control site | `etcd/seat-*/member/wal/*.wal` | 1 | 1 | 2 | 7 | 2 | 5 | 3 | 15 | 12 | 2 | 1 |  | 51 |
| control site | `what was set aside` |  |  | 1 | 2 | 1 | 1 | 1 | 1 | 1 |  | 1 |  | 9 |
| plain station | `blobs/*` |  |  |  |  |  |  | 1 |  |  |  |  |  | 1 |
| plain station | `commits` | 5 | 3 | 1 | 4 | 3 | 4 |  |  |  |  |  |  | 20 |
| plain station | `disk.sqlite-shm` | 4 | 3 | 1 | 2 | 3 | 1 | 3 |  |  |  |  |  | 17 |
| plain station | `disk.sqlite-wal` | 4 | 4 | 1 | 2 | 4 | 3 | 1 | 8 |  |  |  | 5 | 32 |
| plain station | `disk.sqlite` | 1 | 4 | 4 | 3 | 3 | 3 | 1 | 9 |  |  |  | 1 | 29 |
| plain station | `what was set aside` | 1 | 2 | 2 | 1 | 2 |  |  | 1 |  |  |  |  | 9 |
| satellite | `blobs/*` |  | 3 | 1 |  | 2 | 2 |  |  |  |  |  |  | 8 |
| satellite | `commits` | 9 | 4 | 7 | 5 | 1 | 9 | 2 |  |  |  |  |  | 37 |
| satellite | `disk.sqlite-shm` | 3 | 5 | 7 | 7 | 4 | 7 | 2 |  |  |  |  |  | 35 |
| satellite | `disk.sqlite-wal` | 6 | 3 | 4 | 7 | 9 | 9 | 2 | 18 |  |  |  | 4 | 62 |
| satellite | `disk.sqlite` | 9 | 6 | 7 | 7 | 4 | 4 | 4 | 23 |  |  |  | 3 | 67 |
| satellite | `what was set aside` |  | 1 | 4 | 1 | 1 |  |  |  |  |  |  |  | 7 |
| all |  | 68 | 62 | 72 | 77 | 57 | 76 | 28 | 132 | 55 | 7 | 8 | 19 | 661 |

## What it does not cover

- The files of a host outside its nodes' folders, such as credentials and `state.json`. See `tests/cluster/test_damaged_nodes.py`.
- Fleets under `overfly host`, fleets with one or three control sites, and damage during a partition or a backup.
- Some kinds of file exist only briefly, and are seldom hit: etcd's snapshots, and the blobs of a plain station.
- Large archives. A fleet here has a few hundred jobs, so its scrubs come round in seconds.
- A seed fixes the rounds, but not what the files hold when they are hit. So a failure is studied from the disks that it leaves.
