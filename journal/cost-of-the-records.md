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

**What to try next.** A barrier costs messages at all five sites, so fewer barriers should gain more than cheaper messages. Clients' reads could gather for longer than the leader's, at a cost in their latency.
The idle cost could fall if sites sent their status when it changes, in place of asking each other ten times a second.
