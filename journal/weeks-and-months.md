# A week of Kestrel, and a month of the small fleet

The aim was to show that a fleet need never stop: a simulated week of Kestrel with new orbits and nodes, and thirty days of the small fleet on real hosts. **Neither was played to its end.**

## The week

Both simulations, at `b34e4619`, played about a mission hour a minute on a loaded machine. They were stopped unchecked. All manoeuvres, joinings and retirements had been handed in by hour 93.

| | hours, of 168 | refused | failed | p95 of those delivered, min |
|---|--:|--:|--:|--:|
| with changes | 112 | 841 | 0 | 84.3 |
| without | 116 | 874 | 0 | 84.1 |

## The month

`python -m benchmarks month` plays five and then seven hosts on one machine, with churn, changes, expiry and daily backups. Its `--upgrade-from` has never been run, and does not wait for the level to rise.

**At speed 1000, five cores were far too few,** and a cluster's clock cannot slow. In twelve days 821 of 1,144 admitted jobs failed. No saved output was lost, but the check found 193 violations:
187 of `promise-5.failed`, 4 of `world.crossing` and 2 of `promise-2.second-copy`. Overload is the likely cause, which we did not confirm. The crossings could also mean that hosts disagreed about the contact plan.

At speed 400, 828 of 829 jobs had been delivered and one was under way when we stopped the run after 8.2 days, unchecked. It is too short to show that anything is flat.

| | day 1 | day 8 | |
|---|--:|--:|---|
| memory of a site | 58 MB | 83 MB | still 2 MB more each day |
| of a plain station | 29 MB | 65 MB | 3 MB a day, and a jump when hosts joined |
| of an etcd | 27 MB | 59 MB | |
| contact plans on all disks | 47 MB | 419 MB | slowing |

etcd's disk, the catalogue and the backups had about levelled off.

## Eight days with orders and a restore

`python -m benchmarks month --days 12` played at speed 250 on three cores, with its disks in memory, at `edb360bd`. It takes 1.8 cores there. At 500, three cores were too few, and 6 of 37 jobs failed.
The first four days delivered all 366 jobs, with a p95 of 51 minutes, and the restore on day 5 went through. On day 9 other work took the machine to a load of 124, the fleet fell behind and refused jobs, and the run was stopped. So only eight days count, and the second life is unchecked.

| on day | 1 | 4 | 5, restored | 8 | 11 |
|---|--:|--:|--:|--:|--:|
| a site's descriptors | 78 | 162 | 102 | 262 | 325 |
| a site's memory, MB | 56 | 67 | 61 | 78 | 92 |
| a plain station's memory, MB | 28 | 32 | 35 | 56 | 68 |

It found two bugs.

- **Nodes held deleted contact tables.** Each process keeps up to 252 tables mapped, and only the keeper forgot old ones. With new orbits twice a day, a site reached that bound after six days, with 228 deleted files open. A process now lets go of the past tables whose files are gone, whenever it maps another. This may be the "2 MB a day" above, but no run since has shown that.
- **A failed lookup crashed a satellite.** uvloop goes on looking up a name when its caller is cancelled, and the error then reaches the loop's handler, which ends the node. Six lines reproduce that. The hosts had only addresses, so the name was probably `?`, which the radio noted when a peer reset the connection before its address was read. Both are mended.

That run could not pass `overfly check`, which did not know [the order desk's jobs](the-desk-in-the-check.md).

## Thirty days

`python -m benchmarks month OUT --days 30 --speed 400 --seed 41` played to its end at `cfc94d48`, on five cores of a busy machine, with its disks in memory. It took 108 minutes.
It had 1,401 faults, 62 updates of the orbits, three changes of the fleet, a standing order, 90 other orders, expiry, 32 backups and a restore on day 11.

Of its 2,860 played jobs, 2,784 were delivered, 72 refused and 4 failed. All of the failures and 71 of the refusals came on day 3, when other work slowed every node for three minutes of wall time, which is 20 hours of the mission.
One order got no answer on day 4. The last twenty days had one refusal, two late jobs and a p95 of 67 minutes.

**The world's rules and all five promises held. The check still exits 1,** since the hosts took over a minute to start, and so the first two jobs were sent late.
The check was today's, on both lives joined by `month/lives.py`. We had expected each life to pass alone, but the second lacks the fleet's earlier versions and the restored jobs.

| on day | 12, restored | 21 | 24 | 27 | 30 |
|---|--:|--:|--:|--:|--:|
| a site's descriptors | 137 | 135 | 140 | 144 | 142 |
| a satellite's memory, MB | 32.5 | 33.4 | 33.1 | 33.6 | 33.2 |
| a plain station's | 48.6 | 52.4 | 53.6 | 54.7 | 54.5 |
| a site's | 68.6 | 79.1 | 80.6 | 82.9 | 83.6 |
| an API process's | 63.3 | 65.6 | 67.0 | 67.9 | 71.9 |
| a shard's | 31.3 | 41.6 | 42.5 | 45.3 | 46.3 |
| contact plans on all disks, MB | 184 | 175 | 186 | 185 | 182 |
| the sites' own disks | 38.7 | 42.6 | 46.2 | 50.7 | 53.4 |
| all etcd folders | 643 | 644 | 645 | 648 | 701 |

Descriptors, threads and the satellites are flat. **A site, its API process and a shard each still gain 0.5 to 0.7 MB a day,** where a site gained 2 to 4 before it let go of deleted tables.
The sites' disks gain 1.2 MB a day in all, of which the kept keys would explain about half. None of that was traced, and neither was etcd's step on the last day, which may be one more log file.
The orders overlapped, but were too few to share tiles, so the month had no pooled order.

### Where that goes

A simulated small fleet played twelve days, each with 24 jobs, 12 reboots and two updates of the orbits. We added up the objects that the leader's site and its shard hold.

| in kB, on day | 4 | 8 | 12 | bound |
|---|--:|--:|--:|---|
| everything | 12,283 | 14,388 | 15,802 | |
| the caches of type `LruCache`, such as those of contact tables | 3,496 | 5,365 | 6,537 | a count for each, up to 192 |
| the evidence of incidents | 82 | 168 | 253 | 1,000 incidents |
| warrants | 57 | 112 | 164 | 1,024 |
| two copies of the fleet's versions | 12 | 24 | 34 | not looked at |

So most of the gain in memory is in caches that have a bound, and that had not reached it. The run was too short to show them level off, and says nothing of an API process or of the allocator.
A site's disk gained 3.2 kB for each job, which is 1.5 kB in the archive's segments and 1.7 kB in its three indexes. Those indexes may be the half that the kept keys did not explain.
