# The archive

## The problem

Every job left a record in etcd for good, and every site read them all, with every product of its share, each two
hours. With its story (the job, its plan and its revisions) a record takes a couple of kB, compressed. At 90,000
jobs a day that would fill etcd's 4 GB in about three weeks, and a site that restarts copies all of etcd before it
may vote. Yet a key stays taken for ever, and 404 must mean "never admitted".

## Options

These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| forget old jobs | 404 would lie, and a repeated submission would run again |
| a tombstone for each key in etcd | smaller, but it still grows |
| keep each record beside its product, at two sites | survives one lost disk and not two, and a 404 needs word from all sites |
| each site archives for itself | after a rollback it cannot know what it has forgotten |
| **numbered segments on every site, with their count in etcd** | chosen: one number, read along with the job's key, tells a site whether it may say 404 |

The first sketch deleted a job's keys only after the sites had the segment, which needs two counts and leaves a job
in two places. Putting the segment *into* etcd in the write that deletes the keys needs one count, and makes the
later deletion a matter of durability alone. `ground/records/archivist.py` has the argument.

Segments are cut in the order in which jobs ended, so the stream of changes can resume from any cursor, however old.

## What it costs

Shelving a segment of 64 jobs in SQLite, sync included, took 8.5 ms (median) with an empty archive and 9.3 ms with
64,000 jobs in it; the worst of 1,000 took 42 ms. That is all that the leader's site does, since another site seals.
Looking up a record takes 18 µs, and a page of 100 takes 0.7 ms. A filter that matched nothing took 40 ms to look at
5,000 jobs, so a page now gives up after 2,000 and says where to go on.

## Seven simulated days

`python -m benchmarks.weeks`: the small fleet, 300 jobs a day, 5% churn. All 2,100 were delivered in time, and the
check passed. Means of hourly looks:

| day | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| memory: satellites, kB each | 27 | 28 | 30 | 30 | 29 | 29 | 32 |
| memory: stations, kB in all | 840 | 828 | 768 | 889 | 805 | 907 | 1,015 |
| memory: the ledger, kB | 6,603 | 6,603 | 6,603 | 6,603 | 6,603 | 6,603 | 6,603 |
| memory: contact plan, kB | 2,008 | 3,173 | 3,936 | 4,674 | 4,920 | 4,915 | 4,921 |
| timers | 632 | 577 | 531 | 473 | 426 | 398 | 331 |
| records: keys | 101 | 96 | 96 | 84 | 84 | 109 | 95 |
| records: kB | 97 | 93 | 99 | 84 | 82 | 108 | 93 |
| disk: satellites, kB each | 17 | 13 | 18 | 15 | 14 | 19 | 18 |
| disk: pieces at stations, kB | 19 | 7 | 9 | 1 | 8 | 12 | 13 |
| disk: archive, kB a site (grows by design) | 296 | 1,238 | 2,154 | 3,018 | 3,803 | 4,709 | 5,595 |
| disk: products, kB (grows by design) | 9,372 | 29,996 | 50,819 | 69,972 | 86,994 | 107,637 | 126,939 |

Memory follows the jobs under way, as the row of keys does. The contact plan's cache is full on day 5. The timers
fall because the faults still to come are among them. A first version of the measure showed the stations at up to
2,470 kB on some days. That was no leak: through a client's open call, the walk had reached the whole workload.

Reading for other leaks found none. `Health` and `Links` hold a bounded amount for each node; the routers', the sky's
and the contact plan's caches have fixed sizes; a satellite forgets an ended job after three hours; the ledger is a ring.

## Three days on real processes

The small fleet at speed 300, with 1,500 jobs and 5% churn; 139 segments were sealed, and the check passed. Memory is
what a process shares with no other, in MB.

| mission hour | 13.5 | 24.8 | 36.2 | 47.5 | 58.8 | 70.1 |
|---|--:|--:|--:|--:|--:|--:|
| a satellite | 11.0 | 11.1 | 11.0 | 11.0 | 10.9 | 11.0 |
| the first site | 46.3 | 47.8 | 48.0 | 49.9 | 49.0 | 50.2 |
| an etcd member | 39.8 | 43.4 | 46.3 | 50.2 | 50.9 | 50.9 |
| etcd's database | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 |
| a satellite's disk | 1.5 | 1.5 | 1.5 | 1.5 | 1.6 | 1.6 |
| the contact plan's files | 8.0 | 10.7 | 13.0 | 12.7 | 12.8 | 12.7 |

etcd's log files stayed at 128 MB. Three days are too few to rule out that a site creeps by 1 MB a day.

## Under faults

The swarm's fleets archive a job 72 s after its end, and a trial is not over until every job is in every site's
archive, so its last round of questions is answered from there. Of seeds 0 to 1,999 none failed.
They sealed 11,274 segments; in 640 of them one was sealed while a site was down, paused or cut off, and in 343 a
site's disk was erased or rolled back after the first. On real processes, five sites went through two erased disks,
two rollbacks and a partition while 23 segments were sealed, and the check passed.

## What still grows

- The archive: 2.7 kB a job at every site in the week above, indexes included.
- Products, at two sites. They are what the fleet is for, and nothing deletes them.
- The time for a site to start, since it logs each product that it finds; and the work when a site comes or goes,
  since every share changes. The routine round is bounded, so the turn of an old product comes less often.
