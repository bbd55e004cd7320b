# Lags of the sites caused a storm of repairs

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed (C21).** With processors on the ground, [a real day](../finishing-on-the-ground.md) went from 100 repairs an hour to 800 once the
sites began to overrun.

**Found by.** The review at `3e71279`.

**Causes.**

1. Ground control took a piece or a step that was 10 s behind its slot at a station for lost. The repair booked new slots, which the next
   lag lost in turn, and each repair made the leader lag more.
2. A line refused a turn that it had read late, though it was free, and dropped an answer that took a quarter of a second of wall time. With
   messages that steadily took 14 s, at speed 120, nothing crossed in idle time at all, while both ends kept asking and refusing.
3. A station's lag slowed the clock only past 30 s, a rule made for a leader that has no slot to miss.

**Fix.** A line never closes and a late step runs in the first gap, so what has reached the ground needs no repair for being late. A station
now says in its heartbeats that it lags. While one that a plan relies on does, or the leader, the job's work on the ground may be up to
`lag_patience_s` late, but by no more than half of the time that the job has to spare. A failed station, a detour, and a piece that never
landed are repaired as promptly as before. The rule is in the cores, so it holds in a cluster. A line refuses a turn only if it is taken, and takes an answer
until its sender would count as silent. `up` and `run` also slow the clock from a station's lag of 5 s.

Slowing the clock sooner was tried first, alone, and did not help: it comes after the harm, and a cluster cannot do it.

**Measured.** Simulated, with 40 satellites, Kestrel's stations and 268 jobs, and each site busy half of the time:

| lags of up to | repairs | p50 / p95, s |
|---|---|---|
| none | 0 | 632 / 1,221 |
| 28 s, before | 159 | 734 / 1,454 |
| 28 s | 1 | 689 / 1,335 |
| 60 s | 10 | 779 / 1,620 |

The repairs that are left are of steps in orbit, whose commands a lagging site had held up.

**Tests.** `test_sites_that_lag_again_and_again_cause_no_repair` and the two after it, in `tests/simulation/test_ground_processing.py`;
`test_a_line_whose_ends_are_slow_to_answer_loses_only_that_time`; `test_a_few_lags_that_lose_a_station_its_slots_slow_the_clock`.
The first used to stage its lags as pauses. A pause also breaks the site's passes, after which a repair is right, so it now holds up the sites'
work for the same times without a fault. The pauses have [a test of their own](needless-repairs-after-pauses.md).

**Cost.** Heartbeats have a new field. While stations lag, a piece that finds no idle time on a full line waits up to half an hour for its
repair. A station with work has one more timer, every 5 s. Such a fleet's clock is slowed sooner, so a busy host reaches a lower speed.

**A station that failed with a late piece was waited for,** for up to that half hour, since only failures before the planned end of its hop counted. A tester of this fix saw it by
reading. A piece is now awaited only while every station on its way has stayed up: `test_a_station_that_fails_with_a_late_piece_while_the_sites_lag_is_not_waited_for`.

**The whole day,** on real processes and asked for speed 100, one run each:

| at | host | how it went |
|---|---|---|
| `a62aabc7` | nearly quiet | it [broke down](spares-wedged-every-station.md) at 17:00, which showed two more bugs |
| `ecbdffeb` | shared, with a load average of 30 to 60 | it ended at a mean speed of 59, and `overfly check` held. 8,567 jobs were delivered, 6 of them late, none failed and 433 were refused |

Its p95 was 163 minutes with the refused jobs, and 78 without. There was one change of leader, after 17:00. 428 of the refusals came in that hour and the next, while a site had products to fetch that were on one disk.

**Left open then.** Repairs still rose, from about 60 an hour to 500, while the leader used a whole core. No one part of its work stood out in a profile. A site that lags for over a second of wall time cannot be told from one that is down,
and the repairs for that are more work. The clock now [stays slow](starved-sites-deposed-each-other.md) after such lags, and the day came back to about 60 an hour once the peak was over. But it cost more than time.
A [stand-in](../lag-is-no-failure.md) has since told the two apart.
