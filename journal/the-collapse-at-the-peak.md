# The collapse at the day's peak

## The question

[On twelve machines](a-day-on-twelve-machines.md#the-same-day-with-a-bound), Kestrel at speed 40 collapsed at the day's peak with no fault, and the run's events were not kept.
What are the extra pieces that the satellites store, what breaks the plans, and when does the bound begin? One machine cannot say, since its hosts share one disk and one set of cores.

The machines, distances, churn and jobs were those of that page, with counters added to every process. Each figure is from one run, and all runs had the same machines.
They were virtual, and traffic between them took their own cores. By chrony's logs the clocks were within 1.6 ms of each other.

## The answer

**Half of Kestrel's crosslinks begin at the same moment, every 65 s.** So each host makes some 80 handshakes in TLS at once, which is why its tasks waited for cores that were half idle.
A call began 25 ms before its contact, and took about 200 ms. Even in the first hour, three contacts in four came up 5 to 10 mission seconds late, and plans allowed for 1 s.

A full contact then had no time for its last piece. The piece took a detour, the job was repaired, and the repair had the same guards. The old code, `b80540a9`, was given the day from hour 8 on:

| hour of the day | 9 | 10 | 11 | 12 | 13 | 14 |
|---|--:|--:|--:|--:|--:|--:|
| jobs admitted | 437 | 478 | 471 | 528 | 243 | 0 |
| repairs of broken plans | 450 | 521 | 941 | 932 | 672 | 360 |
| of those, of a job's fourth plan or a later one | 119 | 146 | 467 | 506 | 249 | 199 |
| new pieces that came by a plan, of a first attempt | 19,489 | 22,986 | 25,939 | 24,583 | 19,521 | 5,252 |
| the same, of a later attempt | 3,649 | 4,681 | 9,494 | 11,164 | 8,197 | 6,515 |
| by a detour | 1,220 | 1,412 | 2,599 | 4,883 | 7,143 | 5,223 |
| as spares | 1,850 | 1,155 | 3,050 | 6,424 | 8,853 | 13,146 |
| bulletins | 3,450 | 4,751 | 12,268 | 29,554 | 37,716 | 44,284 |
| orders to delete | 1,129 | 2,069 | 5,136 | 10,236 | 17,083 | 24,325 |
| hops of control bundles, thousands | 168 | 232 | 375 | 640 | 959 | 1,474 |

A simulation of the same peak has 0.3 repairs for each job, and this run had one from the start. In hours 9 and 10, pieces that were merely late broke about as many plans as satellites that were really down, and later they broke more.

The extra pieces were first later attempts and detours, and in the end spares. Three in four of the last hour's offers of a spare followed word of a loss from ground control.
Each repair puts a job on more satellites. It then loses more holders to the same churn, and to verdicts against satellites that are only late, and it has more holders to tell. Their spares are surplus, and are ordered deleted.

The bound began at 13:30, when 5% of the satellites were slow. It began at 751 jobs, since it took the 600 of the last hour for borne. Plans had been breaking in numbers since 11:00.

## The design

| rule | where |
|---|---|
| A call in TLS begins a fifth of a wall second before its contact, and at most 8 mission seconds. No bundle crosses any sooner. | `runtime/radio/context.py` |
| A cluster's satellite reports its *lag*: how late the third latest of its last twelve contacts came up. Ground control keeps the mean, also across leaders. | `satellite/slowness.py`, `ground/sequencer/telemetry/learning.py` |
| Each guard of a plan is at least a multiple of that lag, of which 20 s count at most. A job that has no plan for those guards gets one without them. | `planning/problem/guards.py` |
| The bound also begins when two fifths of the satellites have overruns, and a quarter of the jobs have had a broken plan repaired within 15 minutes. | `ground/sequencer/admission/strain.py` |
| A bound that has sunk returns once plans hold, though overruns go on. | `ground/sequencer/admission/bound.py` |

No rule for spares, custody or word of losses has changed, so promise 2 is as it was. The multiples are a first guess, and were not tuned.

## Measured

| | old | new | new, with two cores for 80 satellites |
|---|--:|--:|--:|
| hours of the day that were played | 8 to 15:14 | 10 to 15:34 | 11 to 15:40 |
| repairs of broken plans, in hours 11 and 12 | 941, 932 | 137, 240 | 162, 196 |
| hops of control bundles in hour 13, thousands | 959 | 179 | 179 |
| the most jobs under way | 657 | 449 | 442 |
| the lag that plans allowed for, s | | 1 to 3 | 3 to 9 |
| the bound began | 13:30 | never | 14:15 |
| in the last hour | 43% slow, nothing admitted | hardly any slow, about 500 admitted | hardly any slow, about 110 admitted |

Each run began empty, so the old one had more behind it in those hours. In its own second and third hours it had 450 and 521 repairs. The rules were not played one by one on these machines.
With three cores the guards hardly grew, so the earlier calls did most. With two, a quarter of the contacts still came up over 5 s late, and few plans broke for three hours.

That last run then tipped, and the bound ended it within an hour with no failed job. But the bound sank to 188, since a quarter of the few jobs that were left had just been repaired. The share is now taken of what the hosts bore, and the bound returns sooner. That was not played on two cores again.

In `tests/simulation/test_late_contacts.py` every contact comes up 14 s late. Its 40 jobs need 35 repairs with the fleet file's guards, and none now.

### The whole day

The new code played all 9,000 jobs once, with [the same four faults](a-day-on-twelve-machines.md#the-set-up). It differed from what is described here only in that a sunken bound returned while ground control was behind too.

| | delivered | refused | failed | p95, min |
|---|--:|--:|--:|--:|
| the aim | | at most 180 | 0 | under 180 |
| release 0.4.0, on other machines and another map | 2,671 | 5,051 | 1,278 | infinite |
| now | 8,905 | 95 | 0 | 88.9 |

Three jobs were late. The lag stayed at 3 s or less, no satellite was slow, and there was a bound only for about an hour after all sites had lost power.

**The check did not hold.** Promises 1 to 4 did, but six jobs were set back though no fault had touched them: four by a missed access window, and two by a broken plan. Of three such windows that we read, two were missed after a row of captures. Their delays may have added up to more than the guard of 3 s, and less than the 5 s of an overrun.
It also counts one saved output as lost, which it does not hold against promise 2.

### The main job

It is no cluster, and nothing changes for it. Two busy hours of it, simulated before and after, logged the same events, with a p95 of 60.0 minutes.
A hundred seeds of the swarm kept every promise as a cluster with a lag of 9 s. In a cluster, a lag of 5 s takes 13 s of a contact, where the fleet file's guards take 5.

## What is left

- **A cluster with little time to spare still does not catch up.** Eighty satellites on one core, at 3.25 times Kestrel's jobs, filled nine tenths of it before any trouble on that day's machine. Old and new code both kept turning jobs away.
  At 1.5 and 1.75 times, that machine's calm use was 0.5 to 0.8 cores. Neither collapsed there, but both swung between a full core and a shut door for the two hours that were watched.
  A simulation shows a second cause. The bound doubles only while under a fifth of the satellites have overruns, and a shared core has more at a quarter of its capacity. So a bound that has been halved creeps back by an eighth in an hour.
  To count only overruns beyond the guards might mend that. It was not built, since the same creep keeps real hosts from a second overload. See `tests/known_issues/test_catching_up.py`.
- **The upkeep of a fleet that has collapsed is as dear as before.** On two cores, words of loss that a satellite already had were under a fifth of all. The rest were news, which cannot be held back without weakening promise 2.
- **A shard that is seconds behind stays behind.** With [a handicap of 20](the-bound.md#slow-shards) it was 21 s behind with some 90 jobs, and made no repair for 35 minutes. Its profile is flat: taking in reports has a quarter, and word of losses a tenth.
  It cannot simply be let to repair, since its news and its requests are then 14 mission minutes old. See `tests/known_issues/test_slow_shards.py`.

## Wrong guesses

- That late timers break the plans. In the first hours a satellite had about two overruns an hour, and none of them showed the late handshakes.
- That the disks were the limit. The hosts did wait for them, but the syncs followed the pieces and the telecommands, and came down with those.
- That the spares were for pieces which a holder had given up by itself. On two cores, two words of loss in over 15,000 had that cause.
- That repeated words of loss fill the bulletins.
