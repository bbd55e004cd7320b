# A bound on the jobs under way

## The problem

[On twelve machines](a-day-on-twelve-machines.md), the jobs under way rose to 662 on hosts that bore about 200. The limit on the rate of plans heeded only the satellites, was lost with each leader, and let jobs pile up while none was delivered.
We also believed that the leader's rate [falls to a third past its ceiling](shares.md).

Every figure here is from one run, on a machine whose speed changed by a quarter or more within minutes. Two runs that are called a pair ran side by side, on three cores each.

## The leader's rate does not collapse

    python -m benchmarks stage out --times 1 --speeds 0:56 --minutes 200 --handicap 8 --planners 3 --partitions 1

| jobs a second, from minute 40 to 50 on | asked | admitted | delivered | the leader's load |
|---|--:|--:|--:|--:|
| `295d0056` at speed 32, for 90 minutes | 4.3 | 3.2 | 3.1 | full |
| the same at speed 60, for 160 minutes | 8.4 | 2.5 | 3.6 | full |
| with the bound, at speed 28, for 100 minutes | 3.7 | 3.7 | 3.0 | 86% |
| its pair at speed 56, for 200 minutes | 7.4 | 4.3 | 4.7 | full |

The earlier runs were too short. The leader admits a great many jobs while it has few, and then pays for them: the second run admitted 10 a second, then 1, and then 4 again. Over the whole swing it loses little.
The third run puts the ceiling at about 4.3, and the fourth keeps that under 1.7 times the load. **The bound has no part in that, since it never began.** The shares already hold new jobs back.

After the mass failure of [the shares' command](shares.md), at speed 30 with a handicap of 8, 84% of the demand was answered in minutes 45 to 80. The worst ten of those had 62%, against 41% then.
The ten minutes that include the leader's kill had 33%. The bound never began there either. The run at three times Kestrel, which gave 24%, was not repeated.

## The design

`admission/bound.py` has the rules. They apply only in a cluster, since one host slows its clock.

- One number bounds the jobs that have started or start within 15 minutes, and sets the rate at which plans take turns. It begins at 1.25 times what the hosts bore before.
- Slow satellites begin it, as does a leader or shard whose news waits over half a second for two fifths of the time. So do 15 minutes without a leader, if the cluster was busy.
- Plans take turns only once hosts have been strained, and until those have kept up for half an hour and the bound is under half full. Without turns, the bound is at least what is under way.
- It is written to the records every two minutes.
- It sinks only while plans fail: when satellites are strained, when they lag and repairs take every turn, or when ground control is behind and a fifth of the jobs are overdue. Afterwards it returns quickly.
- The sites get no credits beyond its room. In one pair with slow shards, 20 tries a second then reached the leader, against 120. While it has room, tries for a shard that is behind still come.

It replaces the throttle's own rules for the rate. The throttle now only hands out turns.

## The options

| option | result |
|---|---|
| A bound with no turns for new jobs, whose unused room opens by degrees | The satellites' load follows the latest plans, and not the number of jobs. New jobs came in waves of 1.6 times the calm rate, each wave broke plans, and two hours after the trouble repairs still took every turn, with 20 jobs under way where 36 had been borne. |
| Ground control counts as strained when news waits a quarter of a second | A full leader always waits that long. The bound sank to 80, and 219 jobs were admitted against 304. |
| The bound sinks whenever a shard is half a second behind | The shard was as far behind with 90 jobs as with 400. A pair delivered 504 jobs against 672, and served none sooner. |
| The floor only creeps back after it has sunk | After kills, the rate stayed below the demand for an hour on hosts that kept up, and jobs were refused. |

The first version counted every job whose commands had left, and had turns whenever it had a bound. That [shut jobs out of calm clusters](bugs/the-bound-shut-jobs-out-of-a-calm-cluster.md). The figures on this page are of that version.
After a strain the bound still begins from the mean, and not from what is under way, since a batch that has just come may be what strained the hosts.

## Slow shards

    python -m benchmarks stage out --times 1 --speeds 0:40 --minutes 150 --shard-handicap 10 --power-cut 57 67 --kill-leader 62 --planners 3 --partitions 1

| by minute 150 | the most under way | delivered | admitted before minute 100, and not delivered |
|---|--:|--:|--:|
| a handicap of 10, without the bound | 432 | 680 | 118 |
| the same a few minutes earlier, with the bound | 420 | 715 | 80 |
| a handicap of 20, without the bound | 383 | 304 | 217 |
| its pair, with the bound | 213 | 270 | 139 |

**With a handicap of 20 the shards collapse either way.** They fell 35 s behind with 145 jobs and no new ones, since overdue jobs keep them busy with bulletins, reports and surplus copies. The bound only keeps more jobs out of that.

## Slow satellites

This is the set-up of [late is not lost](late-is-not-lost.md). The hosts' own processes took about another 0.17 of the satellites' core.

| | cores before, after | deliveries in 10 s, before and after | refused |
|---|---|---|--:|
| neighbours, at load 1.75 | 0.51, 0.67 | 4.3, 11.1 | 0 |
| kills, at load 1.75 | 0.55, 0.66 | 4.3, 10.0 | 0 |
| neighbours at load 3.25, at `295d0056` | 0.70, 0.66 | 9.6, 8.2 | 41 |
| its pair, before the floor returned quickly | 0.68, 0.66 | 9.9, 9.0 | 48 |

No job failed within the two hours. **At a calm use of 70% the fleet still does not catch up.** Its repairs take an hour of all the turns that the core bears, and plans break once it is about nine tenths full. No rule for admission makes that time.
Both runs at that load also had an election. The new leader then admitted 32 jobs in 10 s before, and 3 with the bound.

The main job is no cluster, and has no bound. Its three busiest hours, simulated, had a p95 of 96.0 minutes and 38 refusals, against 96.4 and 37. Nothing was played on many machines.

## Wrong guesses

- That overload feeds on itself in the leader. It swings, with the period of a job's life or two.
- That fewer jobs relieve a shard that is behind. It works in larger batches then, and the jobs that are left are the large ones.
- That a job costs as much before its start as after it, and that a time without a leader says anything about the hosts.
- That a bound on the number makes one on the rate needless.
