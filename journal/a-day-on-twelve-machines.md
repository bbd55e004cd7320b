# A day on twelve machines

## The question

With release 0.4.0, Kestrel's day on twelve machines at speed 40 collapsed after a few short power cuts, and delivered 2,671 jobs of 9,000.
[The cure](late-is-not-lost.md) was built on 80 satellites that share one core. Does it hold at full size, where route searches cost far more, and with real distances between the sites?
One machine cannot say, since 480 satellites at that speed need hosts that fall behind one by one, and a clock that none of them can slow.

## The answer

It does not hold. Three runs were made, each once, and each was stopped early. None came near the aim of no failed job, 2% refused and a p95 under 180 minutes.
They showed three causes that 80 satellites had not. One is mended in part, one is mended on the evidence of one run, and one is untouched. `overfly check` was not run on these records.

## The set-up

Five machines of four cores had the stations, with round trips of 55 to 260 ms between them. Six of three cores had 80 satellites each, and one had the clients.
The day was 9,000 jobs of map seed 4077, at speed 40, under 5% churn and with `--sync-events`. A power cut dropped all unsynced writes. Times are mission times.

| at | fault | for, wall s |
|---|---|--:|
| T+01:34 | a host of satellites loses power | 8 |
| T+02:54 | the leader's host loses power | 8 |
| T+04:14 | two sites are cut off from the other three | 15 |
| T+05:34 | all five sites lose power | 5 |

The faults came 1 wall second later in the second run, and 5 later in the third. After the last, no site led for 40 minutes.

**The clocks did not drift.** They followed the clients' machine by chrony, whose largest offset on any machine was 3.6, 4.3 and 3.0 ms in the three runs. That is under 0.2 mission seconds.

**The machines were not steady, so the runs compare badly.** They were virtual, and traffic between them took their own cores. Over the third run, 6 to 23% of the time of a satellites' host was stolen by its neighbours, and 7 to 51% of a site's.
Before and during the first run that was about 3 to 7% and 4 to 39%. The later runs missed far more contacts from their first minutes, before any fault and before any shard was behind.
That is the likely reason why they delivered less, but no run of the old code under the same noise rules the changes out.

## The runs

| | first | second | third |
|---|--:|--:|--:|
| code | `fbb5cf71` | with the first half of the shards' fix | with all of it, and fewer questions |
| missed contacts in the first 80 minutes | 529 | 1,664 | 1,338 |
| before the last fault: delivered; under way; p95, min | 1,138; 224; 78 | 706; 440; 137 | 529; 501; 140 |
| at T+09:04: delivered; refused; failed | 1,633; 103; 0 | 740; 658; 21 | 662; 587; 0 |
| at T+12:45: the same | 1,717; 1,559; 1 | | 845; 1,886; 312 |
| stopped at | T+21:01 | T+09:04 | T+12:47 |
| by then: sent; delivered; refused; failed | 7,610; 2,257; 4,861; 194 | 1,880; 740; 658; 21 | 3,504; 845; 1,886; 312 |
| p95 of those delivered, min | 210 | 155 | 362 |
| the satellites' hosts were full | from T+17:20 to the end | from T+06:20 to the end | for moments only |
| the fewest repairs in 40 minutes with a leader | 0 | 32 | 36 |

Release 0.4.0 delivered 2,671 jobs of a whole day, and failed 1,278, on other machines and another map. Its rules were not played here.

## The causes

### A shard that fell behind stayed behind

From T+10:40 to T+12:40, the first run had 241 jobs under way, and made 17 repairs. At most 13 satellites were slow, and their hosts used about half of their cores.
The limit on plans had been lifted. But the two shards' machines each used some 0.7 cores more than the other sites, and 702 jobs were refused because ground control was overloaded.
A later profile had the shards evaluating jobs for 70% of their time, more than half of that for timers. [The bug's page](bugs/a-shard-that-fell-behind-stayed-behind.md) has the loop and the fix.

That also explains the burst. At T+14:43 the leader gave up a shard and started another. Within 20 minutes it failed 98 jobs that were four hours overdue, and 363 new ones were admitted.
No limit held those back: a job that is turned away for its shard never asks for a turn, so nobody seemed to be waiting.

With the fix, repairs never stopped. **But the shards are still too slow at 200 to 300 jobs each.** They used 70 to 95% of a core, and the third run replaced one four times, three of those times on the machine with the most stolen time.
Telling holders of losses took 45% of their time, and searches for routes 24%. A word of loss is routed once by its job, and then again by its bulletin.

### The holders' questions overload the satellites

A satellite that has had no word of a piece's other holder asks it, after 20 minutes without ground control or 50 with. It asks again every 450 s, and each question and answer crosses many relays.
The second run collapsed 26 minutes after all sites had lost power, with 440 jobs under way. It stayed so for three hours, with 455 satellites slow and hardly a command sent.
In both collapses, forwarding took half of the satellites' time, and rerouting alone a third. Of the time that went into new messages, over 90% was for these questions and answers.

The third run had a patch, by which a satellite whose host lags asks only two holders in 450 s. Its other pieces get spares, as if no answer had come.

| after the last fault | second run | third run |
|---|--:|--:|
| the most jobs under way | 493 | 662 |
| cores used of three, from T+06:40 | 2.7 to 2.8 | 1.3 to 2.4 |
| slow satellites, from T+06:40 to T+08:00 | 457 to 459 | 132 to 151 |
| slow satellites, from T+08:00 to T+09:00 | 453 | 1 to 4 |
| forwarding's share of the satellites' time | 52% | 11% |

Here a satellite counts as slow if its late timers add up to 15% of the time. So the patch seems to cure this collapse, on the evidence of one run.
[It is kept](bugs/holders-questions-overloaded-the-satellites.md), though its further spares have not been tried against tight stores on real processes. It did not rescue the jobs.

### A new leader has no limit

The limit on plans lives in the leader's memory, and a new one admits all that has waited. The first run admitted 305 jobs in the 20 minutes after the last fault, and its shards then fell behind.
In the third, the limit was in force before each of the last three faults. The three bursts took the jobs under way from 166 to 324, from 280 to 528, and from 491 to 662. The fleet bears about 200.
A limit on the jobs under way, which a new leader can read from the records, looked better than one on the rate. [It has since been built](the-bound.md), and not played on these machines.

## Wrong guesses

- **That small overruns had the satellites called slow, and kept admission shut.** They may have begun the limit, at about T+07:00. But the first run's long stall had almost no slow satellite, and no limit.
- **That the trickle of repairs starved the jobs.** In that stall the shards asked for no repair. In the third run it may have had a part: from T+08:00 to T+09:20, some 580 jobs got 105 repairs on hosts that kept up. But 1,047 searches were made for those, so most turns led to no plan. Why is not known.
- **That the synced log of overruns feeds the overruns.** It adds little. Under load, logging them took 6% of the time for which a satellite was not idle, and all syncs of the log 21%. No run was made without it.
- **That the shards were all that was wrong.** The first run's last collapse was put down to them. The second run had it sooner, with shards that worked.
- **That only a job which follows its plan needs to put its reports off.** Jobs that waited for a plan did half of the telling of losses, which [the cure](late-is-not-lost.md) had added.

## Would the rules of 0.4.0 have done better?

Probably not, though this rests on reading them. They have the same loop in the shards, the same questions, and no limit at all.
They collapsed after the first faults, which the first run bore at a p95 of 78 minutes. In their favour, their shards do less for a job that waits for a plan, and their repairs never wait for a turn.

## What to try next

1. Bound the jobs under way after a trouble, across a change of leader, and count a shard that is behind as a trouble.
2. Try the limit on questions against tight stores.
3. Make word of losses cheaper, or give a cluster more than two shards.
4. Find out why nine searches in ten for a repair led to no plan.
5. Play the old and the new code alternately, on machines with steady cores.

## The same day with a bound

The question: do the bound on jobs under way, cheaper shards and cheaper satellites bring the same day, with the same faults, to no failed job, 2% refused and a p95 under 180 minutes?

**They do not.** `58050444` played it once, and was stopped at T+16:09. A first start was void, since a stale file of ours in a bundle kept the hosts from starting.
The clocks were within 0.8 ms of each other throughout, by chrony's log. Other tenants took 1 to 6% of the machines' time, and up to 15% of one site's for seconds.

| | sent | under way | refused | failed | p95 so far, min |
|---|--:|--:|--:|--:|--:|
| T+07:47, two hours after the last fault | 2,045 | | 0 | 0 | 68.7 |
| T+11:47 | | 570 | 21 | 0 | |
| T+14:29 | 4,406 | 272 | 653 | 0 | 118.6 |
| T+16:09 | 5,282 | 208 | 1,529 | 2 | 137.3 |

**The fleet now bears all four faults. It then collapses at the day's peak, with no fault.** These are the satellites' and stations' own events, for each mission hour.

| hour | 6 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| overruns | 2,184 | 5,715 | 11,050 | 18,134 | 24,172 | 20,168 | 16,564 | 14,866 | 3,892 |
| captures | 2,209 | 2,498 | 3,028 | 3,243 | 2,900 | 756 | 363 | 165 | 78 |
| pieces stored | 20,210 | 33,574 | 45,230 | 62,462 | 64,575 | 52,073 | 34,778 | 26,226 | 14,557 |
| spares declined | 0 | 2 | 2 | 5 | 48 | 522 | 895 | 213 | 13 |

Three things stand out, and none is proved to be the cause.

- The overruns doubled each hour from hour 8, and admission went on until hour 11. So the bound came some three hours late.
- In hours 13 and 14 the satellites stored 96 and 159 pieces for each capture, against 9 in hour 6. Copies kept the hosts busy when almost nothing new was made.
- At the end, each satellites' host had a task waiting for a core 53 to 72% of the time, and for its disk 28 to 42%, though its cores were about half idle. One shard used 79% of a core and the other 65%.
  The leader made 61 repairs in the last hour, for over 200 jobs, and a job that was then delivered had needed 14 attempts at most of its steps.

The leader's earlier events had gone to the archive, which we did not fetch. So this run does not show when the bound began, or why those plans broke.
[A later run](the-collapse-at-the-peak.md) found the cause.
