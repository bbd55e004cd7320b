# Learning what steps and links really do

## The problem

Plans kept to the fleet file to the second. In a [world that varies](variation.md) a busy half hour had a p95 of 101 min against 55, and
eighteen times the new plans. A prototype, which was given the true distributions, had shown what a plan should do. From 12:00 to 15:00 with churn:

| the prototype | p95, min | new plans |
|---|---|---|
| an exact world | 70.3 | 820 |
| as slow as the mean, and known to be | 76.8 | 982 |
| varied, with plans as declared | 136 | 13,227 |
| planned for the worst case; for the mean; for the best of five quantiles | 117; 113; 94 | 2,417; 7,862; 1,928 |
| near the mean, with margins, and with satellites that keep the booked order | 85.5 | 1,342 |

Its margins cost 14 min if they were left on in an exact world. So they had to follow something that is observed.

## Decisions

**The hardware measures, and the core only reports.** A step's time is the computer's own count, and a contact's rate is the radio's, once
bytes have crossed. Timing either from the core would be simpler. But at speed 120 a timer that is 10 ms late is a mission second, so an exact
world on real processes would have shown a spread, and paid for margins.

**Telemetry carries single measurements, each once.** Other telemetry is whole states. Running totals would need the ground to remember each
satellite's last total, across leaders and restarts, and a lost sample does no harm. An exact world sends them too: if only deviations were
reported, one slow satellite would stand for the fleet, and the estimate could never return to 1.

**One mean and variance for each op and each kind of link**, over about the last 1,000 measurements. The first ones weigh equally, and an op
with under eight borrows those of all ops. So a merge is planned for well before the first merge has run.

**Less than the declared time is booked only as far as nearly all steps need less.** If steps take 0.6 to 1 times their figure and are booked
at 0.8, a job can be late although nothing was worse than its figure, and promise 5 allows no such excuse. So a fleet that is quicker than
declared but varies gains less than it could. (Nearly all was [not enough](bugs/slow-step-kept-to-its-figure.md). Now less is never booked.)

**A task's size stays the declared one.** Every node works out the number of pieces from it, and a repair must cut an output as the first plan did.

**No job is given up for an estimate.** The swarm had two jobs fail because the size that was by then expected of them fitted no store. A repair that is
refused is now tried without margins. The first version of that also went back to the declared sizes, and with outputs of three times their figure it
booked slots that could never hold, up to 16 plans for one job. It now takes the smallest sizes that are seen.

## Margins

Each slice is 2.25 busy hours of the reference day from an empty fleet that knows nothing, and the first 45 min are not counted. That leaves about 800 jobs.
The *tail* is the mean latency from the 90th to the 98.5th percentile. Variants of one slice differ by 1 to 2 min by chance. The ranges are those of `overload varied`.
Each row is one run, and the code changed between the groups, so compare within a group.

| | slice | mean | p95 | tail | new plans | jobs planned again |
|---|---|---|---|---|---|---|
| exact, with churn | 1; 2 | 38.7; 40.0 | 60.8; 63.6 | 60.4; 62.3 | 233; 295 | 20%; 23% |
| as slow as the mean | 1 | 42.4 | 68.8 | 67.9 | 267 | 21% |
| **varied, as kept** | 1; 2 | 46.7; 48.7 | 76.8; 77.1 | 76.9; 76.5 | 310; 453 | 23%; 32% |
| all margins about a third narrower | 1; 2 | 46.4; 47.6 | 77.1; 74.0 | 75.8; 74.9 | 409; 522 | 28%; 35% |
| a closing margin of 2.1 deviations, a buffer of 1.5, links at their mean | 1 | 47.2 | 76.8 | 76.8 | 381 | 27% |
| | | | | | | |
| the same margins for all jobs | 1 | 46.7 | 76.7 | 76.0 | 391 | 28% |
| 0.4 times those for the slowest jobs, and 1.2 for the quickest | 1 | 46.8 | 75.6 | 76.0 | 546 | 32% |
| | | | | | | |
| varied with no other fault, and backups with the usual margins | 1 | 42.8 | 65.8 | 65.7 | 126 | 11% |
| the product's buffer at 0.5 deviations, and its booked pass open for longer | 1 | 43.3 | 68.2 | 67.6 | 182 | 14% |
| that, with three times the margins for backups | 1 | 42.8 | 65.8 | 65.6 | 156 | 13% |
| that, with every other buffer at 1 deviation | 1 | 43.3 | 69.4 | 68.7 | 234 | 17% |
| | | | | | | |
| **no other fault, as kept** | 1 | 42.5 | 65.1 | 65.2 | 83 | 7% |
| a closing margin of 0.8 deviations, links at their mean | 1 | 43.5 | 74.9 | 72.8 | 286 | 23% |

Under churn the optimum is flat: what narrower margins gain in first plans, repairs lose. Without churn they plainly lose. So the prototype's
settings stayed: a buffer of 2 deviations, a closing margin of 1.5, and links 0.3 under their mean. The backups' wider margins cost nothing, and spared some repairs.

We expected slow jobs to gain from narrower margins, since the objective values their time most. But they have the most transfers, and so the most
to lose. That is in "Give slow jobs narrower margins for variation than quick ones, which can afford to spare the fleet a repair", and was removed.

With wider ranges (0.8 to 1.5, 0.7 to 1.35 and 0.7 to 1) p95 was 89.0, against 72.3 for a world as slow as their mean. First plans account for 12 min of
that gap. Closing margins of 0.8 and 0.4 deviations gave 91.5 and 101.7, and a buffer of 1.2 gave 89.9.

**A margin that is not needed is never won back.** The median job is delivered within a second of its plan, and the luckiest tenth only 11 to 17 s sooner. Data
that is ready early still waits for its booked contact, and the product for its booked pass. The cost of that grows with the spread. Sending an early
product by an earlier pass was not built, and is the next thing to try.

## A time that is met nine times in ten

It is a quantile of how far recent deliveries slipped, and not worked out from the spread. Most slips come from failed satellites, which the spread does
not show: in an exact world with churn, three jobs in four arrive within a second of their plan, and one in thirty over 12 min later.

The first version took one quantile of the slip as a share of the plan's length. It was right overall, but only 83 to 86% of the longest quarter of
plans met their time, and 95 to 98% of the shortest. Scaling by the root of the length, or not at all, was no better. A plan is now compared with the quarter
of recent plans that are nearest in length. Replayed on 5,765 jobs of varied slices, the quarters from shortest to longest met 92, 89, 90 and 90%, against 95, 92, 90 and 85%.

Where fewer than one job in ten slips at all, the time is the plan's plus 15 s, and more than nine in ten meet it.

## Whole days

Each is one simulated run of the reference day, on which `overfly check` passed and no job failed. They date from before the backups' wider margins, which on
slices came with fewer new plans and no change in latency. The main job's p95 was then 62.6.

    python -m benchmarks overload varied --workload DAY --faults VARIED

| | p50 / p95 / p99, min | refused | late | jobs planned again | new plans | met their nine-in-ten time |
|---|---|---|---|---|---|---|
| `varied` | 45.8 / 79.0 / 106.0 | 15 | 0 | 2,718 | 5,164 | 91.7% |
| `varied-double` | 73.1 / 174.7 / inf | 731 | 136 | 7,214 | 16,071 | 90.1% |
| `wide` | 65.4 / 122.4 / 162.7 | 25 | 32 | 4,237 | 11,934 | 90.5% |
| `wide --as-mean`, in which nothing varies | 47.7 / 79.3 / 106.5 | 16 | 0 | 2,422 | 4,114 | 92.2% |

These are of `7e066b6`, with the wider margins:

| | p50 / p95 / p99, min | refused | late | jobs planned again | new plans | met their nine-in-ten time |
|---|---|---|---|---|---|---|
| the main job | 37.6 / 62.4 / 86.1 | 11 | 0 | 1,786 | 2,822 | 92.3% |
| `varied --seed 2` | 45.1 / 79.2 / 107.5 | 14 | 1 | 2,540 | 4,470 | 91.4% |
| `varied --seed 3` | 45.1 / 80.5 / 110.9 | 18 | 1 | 2,514 | 4,537 | 91.4% |
| `varied-calm` | 41.2 / 67.0 / 86.9 | 5 | 0 | 698 | 925 | 93.4% |
| `narrow` | 42.7 / 72.4 / 97.4 | 12 | 0 | 2,248 | 3,907 | 92.0% |
| `narrow --as-mean` | 40.6 / 68.5 / 94.5 | 10 | 0 | 2,087 | 3,534 | 91.8% |
| `varied` on real processes, at speed 92 of the 100 asked for, which is too slow to count | 46.2 / 79.8 / 111.3 | 14 | 2 | 2,500 | 4,391 | 88.5% |
| the same at `d5aeb95` and speed 75, which it held | 45.5 / 78.3 / 107.7 | 14 | 1 | 2,441 | 4,282 | 90.3% |

Two aims were missed. The varied day's p95 is 1.25 to 1.29 times the main job's, and the aim was 1.2; on a slice, a world that is merely as slow as the mean already has 1.13. And ranges
that were not used in tuning should have stayed within 1.15 times their mean's world. `narrow` does, at 1.06. `wide` does not, at 1.54. New plans are 1.6 times the main job's, and with
variation alone 7.8% of jobs are planned again. Twice the load does not jam, but 0.8% of its jobs are late.

## The design as of 8 January 2027

Satellites measure each step and each contact, and the leader keeps a running mean and spread for each op and each kind of link
(`ground/estimation/performance.py`). Every request to a planner carries them. `planning/problem/expectations.py` turns them into a plan's figures:

- Steps, outputs and links are booked near their means, and not for the worst case. None is booked as better than its figure.
- An output's first hop is booked a *buffer* after its step should end. The buffer reserves nothing.
- A slot ends some way before its contact closes, since a piece that misses a contact is minutes late.
- A new job must leave a wider margin before its deadline.

Each margin is a multiple of the observed spread, so an exact world has none. A backup gets wider ones, since no step waits for it.
A repair that cannot be made with margins is tried again without.
The leader also ranks how far recent deliveries slipped behind their plans, and so tells each analyst a time that is met nine
times in ten (`ground/estimation/slips.py`). Both estimates are in the records, for the next leader.

What the margins do not cover is absorbed on the way, since nodes keep the booked order rather than the booked second.

| where | what happens |
|---|---|
| a processor (`satellite/booked_order.py`) | A slow step pushes the later ones back. A step whose input is late may push other jobs' steps only so far that their outputs still make their first hops. A step starts early if it delays no earlier one, and its output fits in unreserved storage. |
| a link (`dtn/pacing.py`) | If the contact is below its rate or a piece is oversize, late pieces keep their places in the queue. |
| ground control (`ground/estimation/timetable.py`) | Satellites say which steps are *behind*, and when those will end. That is carried forward through later steps and transfers. It breaks a plan only if a piece would miss a contact, and it blames nobody. |

How far a step may move, and how long a piece may be overdue before it counts as lost, is the *allowance*. It follows the observed spread
too, so in an exact world no step starts early and none is pushed back. A repair books the real size of any output that has turned out larger.
