# A fault check of shards, exposures, new orbits and the order desk

Two clients ran fleets of 24 satellites and six stations on real processes, recorded every call, and held the record and the
event logs against the promises. Neither imports Overfly. The machine had 32 cores and a load of 40 to 115, so nodes logged many overruns.
Those excuse lateness, so these runs test promise 5 only weakly.

- The *general check* is older than these parts, and ran unchanged. Its 50-odd rules cover the five promises, tokens, quotas, the trail and backups.
- The *new client* uses three shards. It sends many jobs for the same three tiles and cancels a third of them, mixes in urgent jobs, and hands in new orbits twice a minute.
  It places, repeats and cancels orders, edits a standing order, searches, opens links, and revokes tokens. Its ten webhooks include a dead, a hanging, a slow and a fitful one.
  Meanwhile it kills and freezes shards, planners, desks, sites and satellites, cuts sites off, and spoils disks.

## What the new client holds the record against

It applies the general check's rules to its jobs, and these besides.

| promise | what is checked |
|---|---|
| A lost shard, sequencer or planner costs only time | Each job ends once, no attempt runs twice, and no camera or processor does two things at once. |
| No job harms another that shares its exposure, and an urgent job makes none late | Each capture lies in its frame and keeps its own terms. Each late or failed job has a cause. |
| New orbits stop nothing, and outlast a leader | Each confirmed version is listed once at every site. Each capture is within reach on the orbits of its time. |
| An order makes each job once, and a missing product has a reason | Parts and jobs match, with the same status and owner. Orders only move forward, and all sites agree. |
| Each period becomes one order, and an edit holds from the next period on | No period is missing or repeated. Each has the terms, and the pause, of the time at which it opened. |
| A webhook hears of each ending, under one id, and a dead one delays nobody | Each message is true, signed, the owner's and sent to the present URL. None is missing. |
| A search finds all that its caller may see, and no more | This is asked at every site, by a team, by an analyst with that team's name, and by revoked tokens. |
| A link opens one product until it expires or its token is revoked | Its bytes have the record's checksum, and afterwards it answers 403. |

Not checked: that new orbits re-plan *only* the jobs that they touch, a restore with orders under way, and searches by time or cloud.
Exchanges were rare, with at most 39 new plans in a run.

## What was found

**A webhook that was put again kept its old URL and subjects.** The courier checked that the new URL was allowed, and posted to the old one, until another desk became the clerk.
It now reads the webhook for each message. `tests/desk/test_edits.py` has this fault and the next.

**An edit of a standing order reached into the past.** While no clerk was at work, periods came due and were not opened. An edit or a pause then changed them, and a new schedule or a
cancellation dropped them. An edit at a site whose clock was behind stopped the standing order for good. Whoever changes one now opens its due periods first. That costs one more read of the clock.

**A satellite hung when new orbits took a shared exposure out of view.** Each capture set a timer to look again, and each timer tried all captures.
With four jobs there were 16, 64, 256 and then 1,024 timers, an eighth of a second apart. There is now one timer for each time. No real run showed it. It came from ten simulations of 400 jobs
with tight deadlines and four changes of orbit, of which nine passed `overfly check` and seed 5 never ended. That one passes now.

**A large order could get 503 at every try.** A request is given up after eight seconds, and each try rested for the try before and cut its area anew.
Of 16 tries with 490 sites, 5 were taken. The worker now keeps its 16 latest results.

**The general check is wrong about shared exposures.** Its rules `slew` and `battery` count each capture as a use of the camera. So each record was judged again by a copy that counts exposures, turns the camera
to their aims, and requires each target to lie in the frame. An independent review added that no job may be in one exposure twice. The copy notices all 69 doctored records of the check's own test.

**Left open:** when orbits change by kilometres with no notice, a job that is admitted just afterwards can be set back before its satellites have heard. Two such jobs were traced. They got a `plan_broken` and no
`orbit_changed`, and were on time. Had they been late, no event would have explained it. Another 54 simulations with such changes, and without faults, did not show it, so it has no test yet.

## The runs

| general check | seed | commit | calls | faults | verdict | by exposures |
|---|---|---|---|---|---|---|
| plain | 8101 | `e3e1b010` | 30,136 | 140 | **broken**: slew (18) | held |
| ground, hosts | 8111 | `e3e1b010` | 19,096 | 109 | **broken**: slew (14) | held |
| flight | 8102 | `1e2f1a0d` | 29,892 | 124 | **broken**: battery (1), slew (79) | held |
| plain, speed 10 | 8112 | `1e2f1a0d` | 26,577 | 134 | **broken**: slew (2) | held |
| weather | 8103 | `03203b9a` | 24,636 | 123 | held | held |
| large | 8104 | `ae3a3d74` | 20,513 | 120 | **broken**: slew (11) | held |
| mixed | 8113 | `85fc4cc8` | 0 | 0 | **did not start** |  |
| plain, hosts, aimed at reads | 8121 | `85fc4cc8` | 16,374 | 121 | **broken**: slew (23) | held |
| ground | 8124 | `1a6fdb87` | 18,824 | 99 | **broken**: slew (13) | held |
| plain, three sites, aimed at reads | 8123 | `520c085b` | 19,101 | 53 | **broken**: slew (10) | held |
| mixed | 8113 | `520c085b` | 39,568 | 136 | **broken**: slew (11) | held |
| flight | 8131 | `90972e08` | 18,779 | 92 | **broken**: slew (21) | held |

| new client | seed | commit | calls | faults | verdict |
|---|---|---|---|---|---|
| plain | 8201 | `1efdb6bb` | 9,649 | 108 | **broken**: hook-url (7), period-edit (1), trail (170) |
| plain, speed 30, faults in child processes | 8203 | `1e2f1a0d` | 15,140 | 96 | held |
| flight, frame 200 km, small stores | 8202 | `1e2f1a0d` | 10,941 | 95 | held |
| ground, hosts, frame 100 km | 8204 | `ae3a3d74` | 5,335 | 75 | held |
| plain, orders of 490 sites | 8205 | `ae3a3d74` | 20,082 | 0 | held |
| plain | 8201 | `85fc4cc8` | 9,543 | 101 | held |
| plain, orders of 490 sites | 8205 | `83cca9af` | 0 | 0 | **did not start** |
| plain, frame 100 km | 8208 | `520c085b` | 9,197 | 79 | held |
| plain, orders of 490 sites, frame 100 km | 8205 | `b644c307` | 14,299 | 86 | held |

The two fleets that did not start in 240 s were among four that compiled their kernels at once, on eight shared cores. Another of the four took 208 s.
In the new client's first run, `hook-url` and `period-edit` are the first two faults above. `trail` was the client's own mistake: it had not told that rule of its tokens. Once told, the rule held on the same record.
The last of these fixes is `b644c307`.

A healthy webhook heard of a job after 0.5 to 1.9 s at the median. The longest wait was 30 s, when all sites and then all desks were killed.
Large orders are still slow to place for a client that picks another site at each try, since each site keeps its own results: in the last run, under faults, 13 of 52 tries were taken.
