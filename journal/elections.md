# Elections

**The problem.** A winner was silent until it had read and booked every live job, and rivals gave it 2 s. With 80 ms between
sites and 377 live jobs, sites deposed each other for 23 s (`many-machines.md`). All times here are wall time.

## How long to wait for a winner

| way | what happened |
|---|---|
| a fixed 2 s | a simulated winner that needs 6 s is deposed for ever |
| twice as long for each term in a quick row, as at `69b3f31` | 6, 12 and 20 s settle after several elections, and 28 s never does. A winner that dies is waited for in full |
| **the winner claims its term in its heartbeats** | 6, 28 and 60 s each take one election. A winner that dies, is paused or is cut off is replaced within 1.5 s |

A claim raises the opposite fear, of a winner that is heard and gets nowhere. A count of progress in the heartbeat would need
a limit on each step, which is a guess again. But a winner waits for nothing except the records, and every call on those
fails within 2.5 s. So it drops its claim at the first failure, as a leader does. One case is left: a site whose small calls
work and whose large reads fail would win again at once, since nobody waits for their own term. It now stands aside for 2.5 s.

Of the ten cases in `tests/simulation/test_elections.py`, seven fail on the old code for what they are about. Two need the new
constants. The winner that loses its records passes there too, and fails if a claim is kept after a failure.

## Why taking office was slow

From a site that does not lead etcd, a read is two round trips. For 377 jobs there were seven reads in a row: four pages of
100, an empty page to find the end, the jobs' records, and the outages. Pages of 250, of which a short one is the last, make
it four. Pages of 500 would save one more, but a live job of the reference day is 8.7 KB and can be 23, and a page that cannot
come within etcd's time limit would stop every winner.

The winner also sent every order again in one turn of its loop, in which it sent no heartbeat. That was 0.26 s of processor
time for 323 jobs, and grows with the jobs and the fleet. Now it admits first, and sends the orders four jobs at a time.

| seconds from killing the leader to the next admission | before | after |
|---|---|---|
| Kestrel simulated, 323 live jobs, 160 ms for each call on the records; one run, in which computing takes no time | 3.4 | 2.8 |
| the small fleet on real processes, 160 ms added to each call on the records; 426 live jobs | 3.2 | 2.3 |
| the same, 666 live jobs | 3.9 | 2.7 |
| the same, 846 live jobs | 4.2 | 2.8 |

The real figures are from one run each way, on one busy host, with the sites killed in turn. Twice in each run the leader
resigned when *another* site was killed, most likely etcd's own leader, and was elected again. That took 4.5 and 4.8 s before,
and 3.5 and 3.9 s after.

## On real machines

The eleven machines of `many-machines.md` again, at `34b49e4`, with 80 ms between sites and 257 to 366 live jobs. Every promise
held. All 2,209 admitted jobs were delivered, one of them late.

| fault | elections | pause in admissions, s of wall time | before |
|---|---|---|---|
| the leader is cut off | 1 | 2.8 | 4.5 |
| the leader loses power | 1 | 4.0 | 4.2 |
| two machines are cut off | 1 | 3.0 | 7.5 |
| the leader is replaced | 1 | 3.3 | 9.1 |
| two are cut off again | 1, and 1 after the cut | 4.5, 8.0 and 4.7 | 22.6, with five elections |
| all ground machines lose power | 1 | 34.8, of which 31 until etcd served | 47.7, with three |

The pause of 8.0 s had no election. Neither it nor the election after the cut was traced.

## A client's first try

After trouble on the ground the leader assumes the earliest first try that a client can have made, and logs a failure for any
job that would be late from it. All of those were called `late`: one run with three late jobs logged 106. A shorter guess would
weaken promise 5, so the entries stay, and those that rest on the guess are now `maybe_late`. `benchmarks.fault_check` with
seed 24 and `parts` then logged 1 `late` and 43 `maybe_late`, and its verdict held.

## What a deposed leader logs

A leader that woke from a pause, or was cut off, found every station silent and every product overdue. It logged an outage of each
station and a broken plan for each job before it learned that it was deposed, and nobody ever closed those incidents.

We considered going by heartbeats: no verdict unless most sites are heard. That fails just after a partition heals, when the sites
are heard again and the plain stations report to the new leader. But a leader already asks the records for its term at every heartbeat. So that
answer now serves as a lease. A station is silent only if it had been for two heartbeats when the term was last confirmed, and no plan is reviewed
more than a second after that.

One test had relied on a false `plan_broken`, and showed a real gap: a leader that woke before the stations had reported a product forgot that it
had been paused, and logged no `delivery_held_up`.
