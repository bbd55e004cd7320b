# Planning at the other control sites

On 4,800 real satellites the leader's six planner workers were 67 to 98% busy while those of the other four sites
slept, and admission took 605 mission seconds at p95 (`many-machines.md`). So a leader now borrows workers.
[Hosts that only plan](hosts-that-only-plan.md) tells how that was rebuilt.

## The choice

| way | for | against |
|---|---|---|
| each site plans the jobs that it receives | no request crosses the network | every site follows every booking, needed or not; repairs stay at the leader |
| numbered changes as notes between stations, one ledger for each lender | a change is sent once to a site | notes may be lost, so it needs numbers, a check for gaps and a second protocol to mend them |
| **a connection for each borrowed worker** | the leader treats it as one of its own, and TCP keeps the order | a change is sent once to each worker, and a new worker is sent all that is booked |

Only the last was built. A gap cannot happen in it, since a broken connection is a dead worker, and the pool could
already replace those. It needs no new port or key either, and the cores know nothing of it.

- **When.** The site glances at its workers ten times a second. After a second in which all were busy at half of the
  glances, it asks each other host for one more, up to the one for each 150 satellites that the fleet wants.
- **Not on one host.** Sites with one address have the same cores. There, or where a site has all the workers that it
  wants, not even the glances are made. So `overfly run` is as it was.
- **Back.** A worker goes back after 30 s without a request, or when its site's heartbeat has been silent for 1 s.
  What it was asked goes to another worker.

## Measured

`python -m benchmarks.lending examples/kestrel-x10.toml FOLDER`: five control sites with one worker each, 135 other
stations and no satellites, over TLS on loopback with no delay. Sixteen clients sent 1,200 jobs as fast as they were
answered. The host had nearly twice as much work as cores, so the time of a plan differed from run to run.

| run | alone: jobs a second, mean plan | with four lenders | plans made by lenders |
|---|---|---|---|
| 1 | 24.5, 39 ms | 88.8, 27 ms | 74% |
| 2 | 20.2, 48 ms | 64.7, 39 ms | 78% |
| 3 | 38.7, 23 ms | 66.2, 37 ms | 77% |

Alone, 0.9 to 1.0 workers were at work on plans that were kept, and with lenders about 2.4. Five workers did not give
five times as much, and we did not find out whether the leader's loop or the sixteen clients set that limit. Planning side by
side wasted little: 5 or 6% of the plans were made again. In run 3 the first loans began 1.5 s after the election.

`tests/cluster/test_lending.py` freezes a lender's host, and then kills one, while eight clients keep the leader's one
worker saturated. Admission goes on, no acknowledged job is lost, and the site that was killed lends again.

Lending has run between real machines, with delay and faults (`many-machines.md`), but its gain there was not measured. The 4,800 real
satellites have not been run again. The simulation has no lenders, since its workers take no core.
