# What a shard spends

## The problem

Each of Kestrel's two shards is one thread. In the main job on real processes, at `295d0056`, they took 185 and 196 s of CPU, which is 42 ms a job.
After faults [on twelve machines](a-day-on-twelve-machines.md), they were too slow at 200 to 300 jobs each. The aim was half of that cost, in calm use and in trouble.

In the main job, the controllers took 59% of a shard's time. Estimates of a plan took 17%, and searches for routes 6%. About a quarter went into its streams and its clock.
No function took over 4% by itself. A job is evaluated some 24 times and estimated 5 times, and an estimate walks through about 30 tasks and 63 transfers.

## The result

**The aim was missed.** A shard's core now takes a quarter less in calm use, and 36 to 41% less in trouble.

Kestrel was simulated with stepped shards (`simulation/stepped_shards.py`), and all that the shards were handed was recorded and played to them again.
The machine's speed varied by half from minute to minute, so the versions were played at the same time on one core. The figures are CPU seconds, and leave out the streams' I/O.

| | what was played | before | after |
|---|---|---|---|
| calm | 757 jobs of the peak, under 5% churn, for two hours | 20.3, 17.2, 18.7 | 15.5, 12.7, 14.1 |
| trouble | 493 jobs; a sixth of the satellites reboot, then another sixth, then all sites; a repair every 20 s | 30.4, 29.0, 28.8 | 19.4, 18.1, 18.2 |
| stall | 227 jobs; four such reboots and one of all sites, over three hours; a repair every 300 s | 30.6, 27.2, 24.7 | 18.7, 16.2, 14.5 |

The changes were chosen by profiles of these same recordings. The main job was not played again on real processes.

| step, from the first of those runs | calm | trouble | stall |
|---|--:|--:|--:|
| before | 20.3 | 30.4 | 30.6 |
| A plan is indexed once. A job seeks whom to tell of a loss only after news. The holders of one output are found without reading all the stations' reports. | 16.3 | 23.1 | 23.9 |
| Only a bulletin is routed, and not each word in it. A mere relay of commands causes no review. A plan is proven broken only once. The clock is read once for each event. | 15.6 | 19.8 | 19.6 |
| Copies that could not be spared are looked at again only after news, or five minutes. | 15.5 | 19.4 | 18.7 |

After the first and the last step, the shards sent the stations the same bytes as before it, in all three recordings. The clock costs little in a simulation, so its gain does not show here. It was about 6% on real processes.

`benchmarks main_job --simulate --hours 2 --seed 7` had a p95 of 89.7 minutes before and 89.4 after, with 10 jobs refused in each.

### What keeps promise 2

No rule for a spare or a deletion has changed, and a job is evaluated as often as before. A job skips the search for whom to tell only while its losses, holders, reporters and detours are the same,
no transfer of those outputs has begun, no node that was down has come back, and no repeat is due. A word that had no route at first used to be dropped, and now waits for its bulletin. An order to delete can only come later.

## What stands in the way

The profile is flat again. In calm use, estimates take 16% of the core, the upkeep after each event 20%, the first commands of a plan 10% and routes 8%.
In trouble, nearly a third goes to jobs that are sent back without a repair and ask again.

These were weighed by their counts, and not built.

| option | why not |
|---|---|
| Put off the review for a report that comes within 20 s of the last event | It would spare at most 461 of 3,679 estimates, and delay some repairs. |
| One search for many bulletins | A search from one satellite takes about 60 µs, and bulletins leave at different times. |
| One timer for each job, in place of one for each evaluation | Timers that have been replaced cost the controllers 0.1%. |
| A third shard | Two shards use at most 0.68 of a core each. Feeding and reading their streams takes about 8% of the sequencer's thread, which is the busiest, and that grows with their number. |

No kind of message to the sequencer is needless. Of 21 for each job, 9 are batches of telemetry, 2.6 are saves, and 3 are events that a command must wait for.

## Why most searches for a repair gave no plan

In the third run on twelve machines, 1,047 searches gave 105 plans. **Most were not refusals, but further tries at the same request.** Of 263 jobs, 23 had exactly the twelve tries that a request may have, and none had more.
Each try asks the job's shard for a fresh request. One shard was about 450 mission seconds behind, and later over 1,600, so its jobs' tries came in waves that far apart.

With a shard's stream delayed by 10 to 12 wall seconds, three simulations built 208, 422 and 322 requests for 91, 216 and 168 plans. They showed two causes.

- **A first try is too late before it begins.** Its lead time is at most five wall seconds, and the request takes longer than that to come back. That lost 31 to 49% of the tries.
- **A plan waits for its slow shard to save it, and no other may use the room that it has freed or found meanwhile.** That lost 4 to 13%, and most where the jobs had waited longest.

Both follow from the shard's lag, and neither rule was changed. **They explain one search in two, and not nine in ten.** The record does not say why a try was lost.
There, large jobs and late tries failed most, whichever site planned them. That fits the second cause, but success fell only from 20 to 13% as more plans were unsaved. So the rest is not known.

## Wrong guesses

- That repairs waited in the planners' queue until their requests were stale. The gaps between tries followed the job's shard.
- That indexing would halve the cost. It removed the work that it aimed at, which was only a fifth.
