# Fewer wake-ups, and fewer lines for a bundle

Satellites were half of the main job's cost, at 540 ms for each job, and the target was 270. They sleep 97% of the time, so each wake-up runs on cold caches and costs about 100 µs before it does anything.
This page has the clock, the radio and the wire. They alone do not reach the target.

All figures are from a quarter of Kestrel on real processes, in its busy hours and under churn, on three cores of a machine whose load was 35 to 85.
Two runs in turn differed by more than most gains, so each run gave different code to groups of its satellites, and the groups changed places from run to run.
Times are in ms for a satellite and mission hour, which is about one job.

| all the changes | before | after | wake-ups before | after |
|---|--:|--:|--:|--:|
| a clock that keeps the speed asked for, 60, two runs | 373, 363 | 327, 352 | 806 | 675 |
| a clock that is slowed from 240 to about 75, two runs | 438, 445 | 338, 357 | 1,511 | 539 |

That is **8% on a clock that keeps its speed, and 21% on one that is slowed so far.** A clock that is slowed from 240 to 200 should gain something in between, which was not measured.

| each row adds to the one above | gain | wake-ups | runs |
|---|--:|--:|--:|
| a rise in pace is announced, on a clock slowed from 120 to 76 | 11% | 1,239 to 738 | 1 |
| Overfly's own layout of a bundle is written and read apart | 7%, and probably 4 | | 1 |
| rounds come 24 s apart and not 18, at speed 120 | 1% | 725 to 684 | 4 |
| a short way through the link, and a clock that is read in one call | 1.6% | | 4 |
| the upkeep shares a timer's wake-up | 0.8% | 686 to 613 | 4 |

The last three are corrected for each satellite's reads and writes, and each has a standard error of 1%. The group with the new layout had 4% fewer writes, so its 7% is too high.

## The clock

A sleeper had to allow for the clock going to full speed at any moment. So on a slowed clock it woke early, and slept again: 419 of 839 alarms found nothing due.
A rise is now announced one round of the governor ahead, and a sleeper works out the soonest time at which its timer can be due. A fall takes effect at once, as before.

- To announce only a limit is not enough. The pace creeps up in nearly every round, so a timer would wake a little early and then again. The time of the rise is announced too.
- The first version allowed 25 ms too little for that time, and a third of the timers woke twice while the pace rose by 2% a round.
- To wake all sleepers at each rise would have cost two wake-ups a second.

## The rounds

The plan was to replace idle rounds by timers for deadlines, and a prototype had gained 6% by making them three times rarer. **That was a wrong guess.** Nearly none of the 209 rounds an hour waited for a deadline.
They are how an idle radio learns that it has stalled, so that it does not blame the peer that hung up on it meanwhile. A peer hangs up after 20 s, or 0.25 s of wall time, so some timer must be due in every such span.
Rounds now come as seldom as that allows, which is 150 an hour at speed 120. An end that only answers, and has reported its peer's silence, needs no more than those.

To put a round off whenever something else has woken the process would save perhaps 1% more. It needs timers that can be moved, and was not built.

## The wire and the link

Regular expressions and `google_crc32c` read the one layout that Overfly writes, with no CBOR decoder and no types to convert. So no native code was needed.
Everything else goes to the reader for any bundle, against which the tests fuzz the quick one. That replaced the special case for long payloads. The bytes on the wire are unchanged.
MessagePack in Overfly's own blocks was not tried, since CBOR there is now 2% of a satellite, and other software would have to read both.

The short way gave half of what its prototype had. By 11,000 samples, what is left is spread thin: decoding has 6%, reading the clock 6%, encoding 3.5%, setting the alarm 3%, and writing to sockets 3%.
To send `SESS_INIT` with the contact header would save two wake-ups for each contact, but RFC 9174 has it wait.

## Python 3.14

All the locked packages install under conda-forge's 3.14, and 93 tests of the radio, the plug-ins and real fleets pass there. `make quick` had one failure, which it had under 3.11 too.
But the lock file gives 3.14 a newer NumPy, with whose types mypy finds eight errors in `resources/` and `planning/`. So `make test` would fail, and `make setup` does not prefer it yet.
