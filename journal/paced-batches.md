# A lone analyst and an idle fleet

This was built in commit `e03468f4`, [left out of 0.3.0](a-change-that-ci-refused.md), and brought back after it.

**The problem.** Of a batch of 3,000 jobs on an idle Kestrel, [an analyst got about 790 in](batches.md), and an operator 2,190. The rest were refused for the fair share.

## A larger share

The first guess was that a fifth is too timid for a large fleet. In simulation, an operator filled an idle Kestrel with reference jobs within ten minutes. After each 270,
another analyst made dry runs of the same 40 jobs. This is one run, at `b34e4619`.

| jobs admitted | share of three hours' processor time | the other's 40 that fit | their median wait, min |
|--:|--:|--:|--:|
| 270 | 7% | 40 | 52 |
| 788 | 21% | 39 | 79 |
| 1,036 | 27% | 38 | 91 |
| 1,275 | 33% | 37 | 107 |
| 1,709 | 43% | 31 | 122 |

On Merlin all 40 fitted at 27%, 37 at 34%, and 22 at 43%. So the guess was wrong. An admitted job is never pushed out, and whatever is lent beyond the share is paid for by whoever comes next.

## Pacing

The share limits a backlog, and not a rate. What the analyst lacked was something to keep that backlog full, as the order desk does for an order's parts.
`overfly submit --paced` now keeps each job that is over the share, and sends it again as earlier ones are done. Ground control is unchanged.

Merlin ran on real processes at speed 120, on a loaded machine, with a batch of 300 reference jobs. Another analyst made a dry run each second until the last was admitted. One run each.

| | delivered, and late | 270 delivered after | all after | the other's dry runs that fit |
|---|---|--:|--:|--:|
| an analyst with the default quota, paced | 300, 0 | 238 min | 280 min | 90 of 90 |
| an operator, who sends what was refused again every 20 min | 300, 0 | 201 min | 297 min | 81 of 84 |

It costs a client that stays connected, and a kept job's deadline counts from the try that is admitted. It is not the default, since a batch must otherwise be answered within minutes.

Planning a job that is over the share into later hours of its own deadline was dropped on paper. A steady flood would then book all of those hours, and shut others out once they came.
