# Following the ledger

## The problem

`python -m benchmarks distance kills` kills the leader's host three times with about 3,000 live jobs, and reports a client's longest wait. The targets were 3 s nearby and 4 s at real distances.
It first crashed, since it read no event log that had been archived. Mended, it gave 7.9, 8.2 and 9.7 s nearby, and 13.3, 11.9 and 10.2 s at real distances.

We timed each step of the first kill of each run. All runs were on four cores of a busy machine, which hold the whole fleet.

| s | nearby, before | real, before | real, following | and with digests and early connections |
|---|--:|--:|--:|--:|
| until a site has won | 0.9 | 1.7 | 1.9 | 1.8 |
| reading and entering the plans | 3.6 | 5.3 | 0.3 | 0.8, with the next two rows |
| all other reads, one after another | 0.1 | 2.2 | 0.03 | |
| taking on the jobs | 0.3 | 0.4 | 0.4 | |
| waiting for the shards' accounts | 0 | 0 | 0.9 | 0.06 |
| from the first try to its plan | 2.4 | 2.4 | 0.03 | not noted |
| the longest wait | 7.9 | 13.3 | 5.3 | 4.4 |

## What was built, the largest part first

**A winner reads its own replica.** We had expected the ledger to be the largest part, but at real distances the reads were. Even with no job, a recovery took 3.9 s, for some twenty barriers in a row.
None was needed: the commit that wins a term has been applied here, and so has all that earlier terms wrote. `Records.as_of` says so. A replica that lacks the revision still passes a barrier.

**Other sites follow the plans,** into a ledger and the sums for the analysts' shares. Those sums held up the first admission for 1.2 s of processor time.
The design had `Records.changed`, which shows no deletion and takes a round trip. A follower instead compares the revisions of all live keys in its own replica, every two seconds.
A new leader still reads every entry and compares the bytes, so a wrong follower can cost only time. Reservations can be entered and removed in any order, since the ledger flips bits and adds levels.

**The planners keep their replicas.** A reset only makes the reservations unclaimed, and the pool passes on what differs. That needed no new message, so a lender and a host that only plans gain as well.

**The shards were next.** Their reconnection had been hidden behind the reads. It takes about ten round trips, and the second for which a leader waited would now have had far shards replaced.
So that wait grows with the winning commit's time and the number of jobs, up to 4 s. An account has a digest for each job, where it had the record, and a site connects to the shards' sites while it stands for election.
These two were measured only together.

## What it costs

All four other sites follow, since any may win. A preference for two would have slowed the election whenever those had failed.
By the times above, entering and removing a job costs about 0.5 ms in a ledger. With eight workers at each site that is some 20 ms a job, or 2% of the whole (estimated).
So a site follows only from 1,000 live jobs, and stops at half of that. Below it reads nothing and sets no timer, and a change of leader enters the plans as before.

## What is left

| the longest wait at each of three kills, s | nearby | at real distances |
|---|---|---|
| before | 7.9, 8.2, 9.7 | 13.3, 11.9, 10.2 |
| following | | 5.3, 6.4, 4.2 |
| and digests and early connections | 3.0, 2.9, 3.7 | 4.4, 5.9, 7.0 |
| the same, with no tests beside it, and with link shards | | 4.6, 5.3, 5.2 |
| the target | 3 | 4 |

So the targets are missed. Each row is one run, and short tests shared the cores during some. Four busy processes did so throughout the third, whose last election alone took 3.1 s.

Nearby, a second passes before the leader is missed, and half a second of processor time goes to the comparison and to the jobs' passes and quotas.
At real distances etcd elects its own leader first, which took 0.5 to 2 s more. A client that got 503 then comes back up to a second later, as `Retry-After` tells it to, and its admission takes a second while etcd is led from elsewhere.
A site could keep such tries while it hears a claim. That would change how a job's wait is put down to faults, so it was not built.

## Idle chatter

Each of five sites told each station its mark four times a second. Now only the leader's site does, and the others once a second, so 8 questions are left of 20. A client's change still waits for its witness.
`RoomGauge.read` asks the kernel for the free memory once a second. That question took 35 µs in a loop, and the rest of a read takes 23. Neither change was measured on the main job.
Heartbeats and etcd's timers are as they were, since every time limit rests on them.
