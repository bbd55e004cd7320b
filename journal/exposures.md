# One exposure serves several jobs

**The problem.** Over a crowded place the cameras are the limit, although many jobs ask for nearly the same ground. No job may be harmed when another that shares its exposure is cancelled, moved or repaired.

**The design.** Each job keeps a capture, a reservation and a command of its own, and equal ones are counted once.

- In the ledger, reservations with the same camera, slot and exact aim are one exposure. It has no record and no owner, so there is nothing to hand over when a job ends, and a new leader finds it in the plans.
- On a satellite, the capture that starts first takes the others along. One that is withdrawn in the middle leaves the rest running.
- In the planner, a *ride* is one more option for its tile, like data that a repair already has. The search that weighs cameras, processors and links weighs rides too.

An exposure with a record and a command of its own was not built. Each job would depend on a second command, which a move or a leader could lose.

## Figures

These are on paper, for the 683 jobs of the most crowded place of the day in daylight, on Kestrel with flight limits. Waits are in minutes.

| frame | refused | p50 | p95 | captures | exposures | data moved, TB | mean plan, ms |
|---|--:|--:|--:|--:|--:|--:|--:|
| 20.7 km | 95 | 137 | inf | 3,645 | 3,645 | 10.5 | 134 |
| 41 km | 0 | 67 | 206 | 4,471 | 2,891 | 15.6 | 95 |

The default frame shares only identical tiles, and 55,275 of that day's 55,284 targets are distinct. It gains where one area is ordered twice.
The first 500 jobs of the reference day get the same waits with rides and without, at 60 and 63 ms a plan, which is noise.
With 41 km, the flood has none of its 500 urgent orders refused on paper, and the other jobs have a p95 of 57.

What a ride is worth hardly matters. This later run of the same place also improved the jobs that wait.

| `costs.exposure_s` | p50 | p95 | exposures | data moved, TB |
|--:|--:|--:|--:|--:|
| 0 | 69 | 196 | 2,950 | 15.5 |
| **120** | 66 | 194 | 2,871 | 15.9 |
| 500 | 68 | 193 | 2,794 | 16.5 |

Simulated to the end with 41 km and 5% churn, 220 jobs for one dawn at that place were all delivered on time, with a p95 of 184. Of their 1,502 captures, 881 had an `aim`.
The check passed, and no job's room was taken. The whole day has not been played.

**The limit moves to processors and links.** Rides fill a satellite's processor for up to 100 minutes. The head of the queue knows only of cameras, so 84 of those 683 jobs needed the thorough tier.
In a simulated morning with churn, 29 of the first 45 refusals were for congested crosslinks.

## What went wrong

- A reservation's flags hold its aim to within a kilometre. Two planners could book one slot with aims that only round alike, so plans carry the exact aims too.
- Those were first dropped for a capture that a repair had given up, and then filed by step and start. The swarm found both: a job can hold one step at one second on two cameras.
- An urgent job took the other holders of its exposure to be in its way.
- Release 0.2.0 would run only one of two equal captures. So no tile rides while any satellite's last report comes from such software.
