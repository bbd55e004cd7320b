# What the API processes and etcd cost

**The problem.** Together they take about 220 ms of CPU for each job of the reference day, against an estimated floor of 70.

**Where it goes.** This is a slice of 1.5 hours of Kestrel at `f81caf14`, with 801 jobs. It had four cores and reached speed 18, so it took 940 s, and idle costs weigh more than in a day at full speed.

| | processes | CPU, s | memory, MB |
|---|--:|--:|--:|
| satellites | 480 | 1,719 | 11,751 |
| API processes | 5 | 407 | 499 |
| planners | 11 | 363 | 548 |
| sites' main processes | 5 | 319 | 993 |
| etcd | 5 | 140 | 249 |
| plain stations | 9 | 118 | 240 |
| the launcher | 1 | 68 | 101 |

With no job at all, five API processes take 0.26 to 0.38 of a core, and five etcds 0.07 to 0.10. Under load, the relay of Raft's traffic had 36 to 49% of
the samples of Python in two API processes, and the witnesses had 5 to 7%. Answering as a witness had 37% of a plain station's 67 samples.

**What was changed.**

- The relay forwards bytes in the loop's callbacks, and wakes no task.
- A site leaves a mark with a witness in one round trip, where it took two.
- A status takes one read. That of a delivered job took two, once at each site.
- etcd has two threads in place of four.
- A batch of writes may have 2,000 keys in place of 120. A commit is one value to etcd, so etcd's limit on operations does not apply. Its effect on throughput was not measured.

**What it gained: little.** These are seconds of CPU for 400 jobs on 48 satellites and Kestrel's 14 stations, at speed 120. Each is one run on a shared host,
and the last shared its cores with tests and had other changes too. No change was measured by itself.

| | API processes | etcd | plain stations |
|---|--:|--:|--:|
| `f81caf14` | 55.9 | 23.6 | 13.7 |
| `205c5763` | 54.1 | 23.1 | 12.8 |
| with all five changes | 52.4 | 20.6 | 12.9 |

The guess was that waking tasks made the relay dear. But nearly all of its samples were inside `write`, which is TLS and the system call, and those remain.

**Why Raft's traffic still passes through Python.** This was reasoned, and no other design was built. The relay ends connections when a fault cuts two sites apart or a large probe is lost.
It makes a replaced member unreachable, and it refuses the leader's database to a member that has records (rule 8). It also admits only control sites, although one authority signs
every node's certificate. etcd's own TLS would need a second authority for the last, and has no way to do the others.

## A second round: reads without Raft

**Where it went.** By `perf`, etcd had a third of the CPU of the two kinds of process. In two API processes, 25% of Python's samples were in the relay, 7 to 14% in calls of gRPC,
7% with the witnesses, 6 to 8% in the exchange of statuses, and 3 to 9% in the scrubber. HTTP with all its middleware had 2 to 3%, so the guess that it mattered was wrong.

**Who reads.** Clients asked for 8.2 statuses a job. By the code, a product takes two reads, and a submission three: its token, its key and the mark for a witness. The leader's fence adds some.
Timers make up to 14 a second: the leader's check of its term, and each site's archiver and tokens. So few reads could go, and each had to become cheaper.

**What was changed,** each on top of the one before. These are seconds of CPU for the same 400 jobs, with one figure for each run. The host was shared, and most runs shared their four cores with tests.
The last three of the first row and of the last row alternated.

| | API processes | etcd | plain stations |
|---|--:|--:|--:|
| before | 52.4, 55.7, 51.0, 48.4, 51.0 | 22.0, 24.6, 20.9, 19.8, 21.5 | 12.4, 12.6, 13.1, 12.4, 11.8 |
| a barrier is [a roll call](reads-through-the-log.md#a-roll-call-while-all-sites-answer) | 42.0 | 10.8 | 12.0 |
| statuses are asked for twice a second while all is well, in place of ten times | 39.6 | 11.6 | 12.6 |
| one timer for all witnesses, and a plain station that is up to date is asked once a second | 40.5, 39.9, 35.5, 39.3 | 13.0, 12.6, 11.9, 12.8 | 13.6, 14.0, 11.8, 12.9 |

In the alternating runs the two together fell from 177 to 127 ms a job. This fleet has four jobs a second, so idle costs weigh more than in the reference day, which was not played.
The roll call is nearly all of the gain. The last change shows none under load, and an idle fleet was not measured. The jobs' p95 was 63.4, 62.1 and 59.8 min before, and 65.9, 61.0 and 59.8 after.
The sites' main processes took 21.4 to 23.7 s before and 22.8 to 27.2 after, which was not explained.

**What was not built.** Sites could take turns at telling a station, but one that a single site cannot reach would then be more than a quarter of a second behind.
Reads could gather for 50 ms, but a client that asks for one status after another would wait that long for each.

**Memory.** An API process has 35 MB of its own in this fleet, of which a full collection and `malloc_trim` free 1 MB. Why it reached 100 MB in the slice of Kestrel is not known.

**What to try next.** The relay still has 30% of Python's samples. It now carries commits, Raft's heartbeats, and each site's check of its quorum twice a second, for which a recent commit could stand in.
