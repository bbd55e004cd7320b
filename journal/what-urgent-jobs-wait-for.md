# What urgent jobs wait for

**The problem.** With [bargains](bargains.md), 36 of the reference day's 451 urgent jobs took over 50 min on real processes, against 29 before. A p95 of 50 allows 22.
Of the 36, 20 had a first plan of over 50 min, and 16 were made slow by repairs. Eleven of the 20 got no exchange after admission.
Two of the slowest got theirs after 5.0 and 8.2 min, where it had taken 2.7 and 4.5.

**The options.** Each row pools six simulations with churn at `--speed 120`: three busy hours each, three of the reference day and three of map 5203. Each was played once.
They have 407 urgent jobs. No job was late or failed, but `overfly check` was not run.

| | p95, min | urgent p95 | urgent jobs over 50 min | routine jobs moved | refused | CPU, s |
|---|--:|--:|--:|--:|--:|--:|
| bargains, as today | 66.8 | 57.9 | 39 | 123 | 62 | 2,965 |
| none (`no_choice = 1`) | 66.6 | 55.3 | 27 | 184 | 61 | 2,921 |
| none, `quick_s = 2700`, and right of way | 66.9 | 53.9 | 29 | 109 | 58 | 2,777 |

With *right of way*, the slowest urgent job is served first, and new jobs wait for an exchange that has lost a conflict. It was not measured by itself on all six.
On map 5203 it took the urgent p95 with bargains from 58.7 to 54.9.

**Nothing was changed.** The last row looks best, but has not been through the tests or a whole day. On whole days bargains gave all jobs over a minute at p95, which these slices do not show.
