# Many machines

How to run them is in `docs/operations.md`. This page says why it is done that way, and what was measured.

## Decisions

**No host ever founds the records.** `overfly up` founds etcd on its first start, and knows that it is the first
from its own folder. A replaced machine has an empty folder too. Three ways were weighed on paper:

| way | what goes wrong |
|---|---|
| a `--founding` flag, or a marker in the kit that is deleted on use | it stays in a unit file, or comes back with the next copy of the kit |
| found only before mission time starts | a wrong clock founds again, and a late host cannot found at all |
| never found | the first start waits for every site |

We took the last. Recovery after a lost quorum already asks all sites for their newest log, and a first start is that
recovery when every log is empty. So there is no new code to get wrong. In `tests/cluster/test_hosts.py`, two empty
machines out of three answer nothing until the one that remembers is back, and an operator has
[accepted](damaged-records.md#past-the-limit) that it may have lagged.

**Mission time is the wall clock's.** A time master would be one more thing to fail over. The price is that no host
can slow the clock for the others, and that speed is bounded by skew. Our machines were 2 to 19 ms off a reference,
which at speed 30 is 0.6 of the 2 s that the contract allows.

**Every issue of kits has a new authority.** Keeping it would let a node be added without touching the other hosts.
But a new node changes the contact plan, so all hosts must change anyway. With a new authority, a host that was
forgotten cannot take part on the old plan, and a retired key needs no revocation list.

**Events can be synced.** A node logs `stored` once a piece is durable. If the power goes, the piece survives and an
unsynced line does not, and the check would see a piece come from nowhere. `--sync-events` opens the logs with
`O_DSYNC`. It is off by default, since only the check needs it. We did not measure its cost apart.

**A power cut is declared, not inferred.** `merge` could take any unexpected `started` for a reboot, but then a crash
would excuse itself. So the operator says when the power went, and only the end is read from the record.

Two things were found by reading, before any run. A `miss` was struck by the sender, who cannot see the flags of
another host, so now the receiver strikes too. And TCP backs off during a real partition, so the stations'
connections are dropped after 3 s without an acknowledgement.

## The machines

Virtual machines on AMD EPYC, with 4 GiB a core. Their traffic ran through tunnels that use their own cores, with
packets of up to 60,000 bytes, and the same work took from 113 to 182 s on different ones. So the figures for
processor time are rough. Each run below was made once, with TLS everywhere, the default guards and seed 0,
at commit 12166b2 unless it says otherwise. The steps are at the top of `benchmarks/many_machines.py`.

## Kestrel on eleven machines

Five machines had a control site and one or two other stations each, with 80 ms between any two of the five. Six had
80 satellites each. All had 4 cores, and a twelfth machine played the clients. No delay was added to contacts or
clients. Speed 30, 2,250 jobs in six hours, 5% churn, `--sync-events`. A power cut dropped all unsynced writes.

| at, h:mm | what was done | for, mission min |
|---|---|---|
| 0:31 | 80 satellites lose power | 7 |
| 0:56 | the leader's machine is cut off from the other sites | 10 |
| 1:21 | the new leader's machine loses power | 5 |
| 1:46 | two machines, the leader's among them, are cut off from the other three | 10 |
| 2:06 | the leader's machine is destroyed, and replaced by an empty one | 64 |
| 3:51 | 80 other satellites lose power | 8 |
| 4:21 | two machines, the leader's among them, are cut off | 7 |
| 5:01 | all five ground machines lose power at once | 3 to 4 |

**`overfly check`: every promise held.**

| | |
|---|---|
| admitted, delivered, failed | 2,215, 2,215, 0 |
| refused, for want of cameras | 35 |
| late, each after a failure that explains it | 43 |
| wait, p50 / p95 | 59.9 / 161.0 min |
| saved outputs lost | 0 |
| products copied again after the replacement | 44, the last within 186 s |
| from the new machine's nodes starting to its etcd serving | 6 s of wall time |
| longest gap in admission | 35 s of wall time |
| a machine of 80 satellites | 0.3 to 0.5 cores, 1.4 GB |
| a ground machine | 0.1 to 0.3 cores, 2.2 in its busiest 10 s, 0.9 GB |

All 18 overruns were at control sites, around a change of leader or the end of a partition. The longest was 0.8 s
of wall time. They made no job late.

What this does not show:

- How much of the wait is due to the machines' faults: the same jobs were not played without them.
- Only ground machines were partitioned. A cut between machines of satellites is no fault of the contract.
- Churn and power cuts overlapped, so the check took the faults from their events and held none to a schedule.
- The outage of all five sites is a loss of the majority, in which the promise is only that nothing is lost.
- 23 `rejected` events were logged with no attacker about: 22 letters that came twice, and one TLS handshake that a
  partition broke.

## The same again, with porters and lending

At `817b1b6`, where a control site is two processes and a leader can borrow planners. The machines, delay, jobs and churn
were as above. So were the eight faults, each within four mission minutes of its time. The ground's power cut came at 5:04.

**`overfly check`: every promise held.** No process crashed.

| | before | now |
|---|---|---|
| admitted, delivered, failed | 2,215, 2,215, 0 | 2,212, 2,212, 0 |
| refused | 35 | 38 |
| late, each after a failure that explains it | 43 | 22 |
| wait, p50 / p95 | 59.9 / 161.0 min | 51.8 / 136.8 min |
| saved outputs lost | 0 | 0 |
| products copied again; the last within | 44; 186 s | 42; 242 s |
| longest gap in admission, as the check counts it | 35 s of wall time | 31 s |
| overruns, none of which made a job late | 18 | 27, of which 25 on the ground |
| a machine of 80 satellites | 0.3 to 0.5 cores, 1.4 GB | 0.5 to 0.6 cores, 1.5 GB |
| a ground machine | 0.1 to 0.3 cores, 0.9 GB | 0.3 to 0.5 cores, 1.0 GB |

Leaders borrowed a planner 14 times. The four loans that a partition cut each ended within about a second.

**Found: sites can depose each other while they take office.** The first four changes of leader took one election each, 2.6
to 3.1 s of wall time after the fault. But the third partition had five elections, about 3 s apart, among the three sites
that could hear each other, and no job was logged as admitted for 23 s, though the cut lasted 14. The return of power had
three elections, and a pause of 48 s. The likely cause is from reading the code: a new leader reads and books every live job
before its first heartbeat as leader, and the others give it 2 s (`TAKE_OFFICE_WALL_S`). With 80 ms between sites, 342 jobs
fitted in that, and 377 did not. Nothing was lost, but with more live jobs it might not settle. It was not mended at that commit.

It has been since: see `elections.md`.

## 4,800 satellites

`examples/kestrel-x10.toml` on 19 machines: five of 8 cores with a control site each, two of 4 with the other 135
stations, and twelve of 4 with 400 satellites each. No delay was added. Speed 30, 7,500 jobs in two hours, 5% churn.

**`overfly check`: every promise held.** All 7,500 jobs were delivered and none was late. The wait was 31.9 min at
the median and 71.2 min at p95. Two saved outputs lost every copy. The check finds no broken rule behind that, and
we did not trace them further.

| | cores while jobs arrived | busiest 10 s of one machine | peak memory |
|---|---|---|---|
| 4,800 satellites | 17.0 of 48 | 2.4 of 4 | 76.0 GB, 16 MB each |
| 135 stations | 1.6 of 8 | 1.9 of 4 | 3.4 GB |
| the leader's site | 4.8 of 8 | 7.0 of 8 | 2.7 GB |
| the other four sites | 2.1 of 32 | 1.8 of 8 | 4.2 GB |
| all | 25.6 of 96 | | 86.4 GB |

**The leader's machine limited it.** Jobs came at 31 a second of wall time. In two looks at `top`, its six planner
workers were each 67 to 98% busy and its event loop about 80%, while the other sites' planners slept. Admission took
17 mission seconds at the median, but 605 at p95, and that counts in the waits. A first plan took 33 ms at the median
and 1.4 s at p99: the slowest twentieth used 60% of the time spent on first plans. A faster run needs that tail cut,
or planning on the other sites, which has since been built (`lending.md`).

Second is the contact plan, which every host works out for itself. That took two to three minutes before the start,
and a core on each host from time to time after it. The 73 overruns made no job late.

The record was merged and checked on an Intel processor, which worked out the contact plan again, and every crossing
fitted it. Nothing yet makes sure that two kinds of processor always round to the same plan.

## 4,800 satellites at their peak

The aim was the two or three peak hours of a day of 90,000 jobs, with the joint search. **That was not shown:** 36 minutes
were played, and their record could not be checked. The code is `413666e` with the changes of `0f86872` and `839200a`, and in the second run
`f09d84a`. There were 16 machines: five of 6 cores with a control site each, two of 4 with the other stations, and nine of 4
with 533 satellites each. The jobs and the 5% churn were those from 12:30 on, moved to the start of the mission:

```
python -m benchmarks many_machines inputs DIR --fleet examples/kestrel-x10.toml --jobs 90000 --hours 24 --part 12.5 15.5
```

**At speed 15 it collapsed.** Eight of the nine machines of satellites logged thousands of overruns, of up to 2 s of wall
time, with hundreds of processes waiting to run at once. The leader's process filled a core, three sites led in turn, and the clients'
count of answers stood at 1,237 when 4,000 jobs had come. We stopped it there. We did not find out which came first, or whether it would have recovered. The earlier run had a
third more cores for its satellites.

**At speed 8 it kept up**, with the first 36 minutes of those jobs. At about minute 44 one machine of 533 satellites was lost for good, which we had
not planned, and its event logs went with it. So the record could not be merged, and **`overfly check` was not run**. These figures are from the
clients' history and the other machines' logs:

| | |
|---|---|
| jobs, admitted, delivered | 3,043 of each; none was late |
| products that the clients fetched, with the hash that was logged at delivery | 3,043 |
| wait p50 / p95 / p99 / longest, with the lost machine | 27.1 / 61.3 / 74.7 / 92.0 min |
| a first plan, p50 / p99 / longest, in wall time | 23.6 / 202 / 3,188 ms |
| until the ground had found nearly all of the 533 to be down | about 6 mission min |
| repairs; overruns; crashes | 3,709; 854, all but two in orbit; 0 |
| a machine of satellites, while jobs arrived | 0.6 to 1.5 cores, 10 GB |
| a control site's machine | 0.5 to 1.1 cores, up to 3.5 GB |

The leader changed at minute 66, and back 32 s of wall time later. No fault on the ground was scheduled, and we do not know the cause.

Kestrel played the three hours with a tenth of the jobs, by `overfly run` at speed 15 on one machine of 4 cores. Its jobs of the same
36 minutes waited 42.0 / 88.5 / 111.8 min. Those of all three hours had a p95 of 101.3, with 36 of 1,498 refused and none late. That machine was too
small, so its planning times (45 ms at the median in those 36 minutes) are no fair measure. **Its check failed** on `record.faults`, though the five promises held:
cutting the churn off at the third hour brings 21 satellites back in one instant. They started one after another, and the last five took
63 to 77 mission seconds, where 62 are allowed.

Two faults were found on the way, and mended. A planner compiled the search for offloads during its first job. And hosts did not find the contact
plan that `many_machines warm` had made, because a default of 250 becomes 250.0 on its way to another process, and so changed the cache's name.

## The systemd unit

It has never run under systemd. `systemd-analyze verify` (252) finds no fault in it, and the rest was done by hand on
Debian 12. Overfly was installed as `docs/operations.md` says, and the unit's command line was run as the user `overfly`
with the unit's environment, no new privileges, a read-only root, no home and a private `/tmp`. That host had a third of
the small fleet, with one of its three control sites.

| what was done | what happened |
|---|---|
| a first start, with no etcd and no compiled kernels | both went to `/var/cache/overfly`, and a job was delivered |
| SIGTERM to the main process alone, as `KillMode=mixed` sends it | exit 0 in 0.5 s, and no process left |
| the same while kernels were compiling | exit 0 within 2 s; three compilers were left, which systemd would kill |
| SIGKILL to the main process | no process left after 2 s; started again, it served within 4 s |
| SIGKILL to the control site; to the process that forks the nodes | the site was started again; exit 1, and no process left |
| backup, erase and restore, as root | **failed**: the new `disks/` was root's. The procedure now ends with a `chown`, and works |

Reading it again found a second fault: `cp -r KIT /etc/overfly` puts a new kit *inside* the old one, which stays in use.

Not tried: systemd's own restart, ordering at boot and `StateDirectory`; `OOMPolicy` and `TasksMax`; and `LimitNOFILE`,
which could not be raised on that machine.
