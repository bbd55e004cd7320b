# Ground control's three failures, on one machine

Ground control falls behind in three ways: at ten times Kestrel, under a crowd, and at its sites' real distances. The first had been seen only on 20 machines.
Each now has a benchmark that runs on one machine in minutes, so that the redesign can be measured step by step. [The results](results.md) have the figures of today.

## The stage

`python -m benchmarks stage` runs five real control sites. The satellites and plain stations are the simulator's cores in a few processes, which keep to the real clock and speak to the sites over the real network.
The product needs one argument for that, the module of its fork server. The rough version had a hook in the fork server itself, and is commit `dd6e2078`.

| option | result |
|---|---|
| 20 machines with 4,800 satellite processes | It shows the collapse, in hours of set-up and hundreds of core-hours. |
| The simulator | Ground control's own work takes no time there, so it cannot fall behind. |
| The stage, with the true fleet | 28 to 35 ms of the sequencer for each job, as on 20 machines. A mass failure needs about 50 cores (estimated). |
| The stage, with three times Kestrel and a leader that sleeps 2.33 s for each second of work | The same cost and the same collapse, on a third of the cores. |

Three things each spoiled a run. One host borrows no planners, so each site needs enough of its own. The leader needs a core to itself, since beside 15 planners it waited for one as long as it ran.
And the clock stands while the sky is behind, which rests the leader. The benchmark now sets the core aside by itself, and does not count a run whose clock stood for a tenth of the time.

An outside profiler gave a quarter of the sequencer to socket writes. It was counting waits for a core, so the stage samples stacks by processor time.

### What the rough version found, at `a3a915ed`

These are single runs on seven cores that other work shared. Commit `dd6e2078` has the prototypes.

| the sequencer's duty | share when calm | share when collapsed |
|---|--:|--:|
| heartbeats and membership | 14% | 9% |
| reading stations' messages | 12% | 11% |
| telemetry and the failure detector | 12% | 13% |
| the shards' streams | 13% | 7% |
| commands | 5% | 10% |
| reviews of stores | 4% | 10% |
| station and depot | 1% | 18% |
| the ledger and the planners' queue | 13% | 7% |

- Housekeeping keeps the collapse going, and repairs do not. Forty minutes after a mass failure a job brings four to five times the commands.
- A lean sequencer that only checks, enters and writes plans took 5.6 ms a job at 43 jobs a second, and 3.2 at 205. The ledger's own floor is about 0.1 ms, and today's needs 2, so the ledger needs no rewriting.
- With the duties that are to leave spared the handicap, 1,082 jobs were answered after the failure, against 547 of 1,059.
- A governor for the clock lost. It did nothing for 13 minutes, cleared the backlog at speed 2.9, and admission fell to a sixth again as soon as it sped up. A real fleet cannot be slowed at all.
- Regions lost. Only 1.6% of plans stay within one shell, and 3.5% within one half of the satellites.

## A slow machine

`python -m benchmarks slow_machine` stalls a tenth of Kestrel for up to 40 s in each minute. At `a3a915ed` that made 707 new plans against 197, and 24 false verdicts.
We had blamed the false verdicts. A witness that waits 45 s removed them all and left 623 plans, while it made true verdicts 16 to 27 s later, so it was not built. Keeping plans off satellites that say they lag did more: see [credits](credits.md).

## Distance

`python -m benchmarks distance` gives each host a network namespace, and carries packets between their tuns late. The rough version did that in C. A loop in Python needs no compiler, and gave the same figures:
an admission took 2.6 to 3.5 s at the median, by site, against 2.8 to 3.2. It replaces `change_of_leader`, since `--ms 0` measures the same.

An admission is 18 round trips in a row: six for tokens, five between the sequencer and the shard, two each for the look-up, the commit and the witness, and one to the leader. Planning is 11 ms of it.
In a sketch, moving etcd's leader to Overfly's gave 1.73 s, a shard beside the sequencer 1.12, and no wait for tokens or the look-up 0.60.

## A crowd

`python -m benchmarks crowd` sends a multiple of the rate that the small fleet bears. With seven cores its clients have one, and once tries time out their handshakes starve them: their timers were 2.8 s late at p99, and the run did not count.
Give it fourteen cores or more.

## The stage's figures before the redesign

Three runs of each commit, in turn, on a quiet machine of 32 cores. `d2bcf604` behaves as release 0.3.0 does, and `517e0df2` has [credits](credits.md).

Three times Kestrel at speed 30, with a handicap of 3.33 from minute 32, a tenth of the satellites off in minutes 37 to 57, and the leader killed in minute 42:

    python -m benchmarks stage out/failure --times 3 --speeds 0:30 --minutes 85 --planners 10 --partitions 4 \
        --handicap 3.33 --handicap-from 32 --power-cut 37 57 --kill-leader 42

| | `d2bcf604` | `517e0df2` |
|---|---|---|
| the sequencer in minutes 25 to 30, ms a job | 26, 30, 29 | 34, 26, 26 |
| answered in minutes 45 to 85, of 955 | 18, 7, 10 | 3, 45, 12 |
| no answer after the kill for, s | 23, 45, 34 | 69, 29, 55 |

Credits change nothing here, as expected: housekeeping fills that sequencer, and tries do not. At speed 30 it is behind from the moment that it has its handicap.

The true fleet of ten times, at speeds from 15 to 35, gave 39 and 43 ms a job in minutes 25 to 35, with the sequencer at 0.9 of its core. It kept up with 21 jobs a second, and fell behind at 23 to 25.
Those are two runs of `517e0df2`. The other four printed nothing, probably because we cut them off after 260 s, so `d2bcf604` has no figure. Beyond the ceiling the sky fell behind too, and the clock stood for up to 41% of the time.

At real distances, in one run of `d2bcf604`'s behaviour on three busy cores: an admission took 3.2 s at the leader's site and 3.5 s at the farthest, at the median. A status took 0.18 to 0.40 s, and up to 0.88 at p99.
Three batches of 200 had 299 jobs decided and 115 answers of 503 after 120 s. With 470 live jobs, a killed leader made a client wait 6.8, 12.6 and 7.7 s.

## After steps 1 to 3, and admission with one owner

These are single runs at `d2fa2dac` with its later tests, on a borrowed machine of 32 cores that is not the one above. So they were not made in turn with the earlier figures.

    python -m benchmarks stage out/ceiling --times 10 --speeds 0:15 35:20 45:25 55:30 --minutes 65 --planners 10 --partitions 8 --window 25 35

The sequencer took 31 ms a job in minutes 25 to 35, against 39 and 43. It kept up with 29 jobs a second, and answered at most 31. Beyond that its rate fell to 12, so overload still feeds on itself.
No duty now has over an eighth of it. For each job it still sends the shards 500 signs of life and reports of stores, which step 4 is to put in batches.

After the mass failure, by the command above, 302 of 955 jobs were answered in minutes 45 to 85, against 3 to 45. The worst ten minutes had 17% of their demand, and the queue of repairs had not drained by the end.
No job was answered for 6.5 s after the kill, against 23 to 69.
