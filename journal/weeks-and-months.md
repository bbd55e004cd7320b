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
