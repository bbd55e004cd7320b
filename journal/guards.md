# Guards

**The problem.** Plans leave a few seconds unused wherever a real process might be late. The first guards were
guesses, and on paper they cost the slowest jobs about four minutes. Only real processes can say how much of each is
needed: at speed 120 a mission second is 8 ms.

## What each costs

`benchmarks/paper_day.py`, hours 11 to 16 of the reference day, on one contact plan. The band is the mean wait from the
92nd to the 98th percentile. One run each, so the band's small differences are noise.

| open, close, hop, look, order; control share | mean, min | band |
|---|---|---|
| 5, 10, 3, 5, 30; 0.02, as they were | 40.2 | 66.8 |
| open 0 | 39.8 | 66.4 |
| close 0 | 39.3 | 65.2 |
| hop 0 | 39.9 | 66.5 |
| look 0 | 39.8 | 65.6 |
| order 10 | 39.8 | 65.6 |
| control share 0.002 | 39.9 | 65.2 |
| 3, 5, 2, 3, 30 | 39.3 | 65.2 |
| 0, 5, 1, 3, 15 | 38.7 | 64.8 |
| the same, with a contact plan made for those guards | 38.6 | 64.7 |
| none; 0.002 | 37.7 | 62.9 |

## How much is used

Real Kestrel runs at the day's peak, speed 120, no faults, with a probe in every process. Mission seconds, p50 / p99 /
p99.9. The quiet host had 32 cores to itself. The busy one had a load average of 48, and guards of 1, 4, 1, 2, 30.

| | quiet, before | busy, before | quiet, now |
|---|---|---|---|
| a link is up, after its window opens | 0.1 / 0.3 / 0.6 | 0.1 / 0.6 / 1.0 | 0.1 / 0.3 / 0.6 |
| a piece leaves, after its slot's end | -5.8 / -1.9 / -0.8 | -1.8 / 1.8 / 4.2 | -1.9 / -0.1 / 0.8 |
| its signal is back, after that | 0.3 / 0.7 / 1.1 | 0.4 / 1.2 / 2.3 | 0.3 / 0.7 / 1.0 |
| a capture ends, after its slot's end | 0.9 / 3.8 / 4.6 | 1.1 / 5.1 / 7.3 | 0.4 / 1.4 / 1.6 |
| a step starts, after its slot's start | 0.3 / 2.2 / 3.2 | 0.9 / 4.9 / 7.3 | 0.4 / 1.9 / 2.7 |
| pieces left behind by their contact | 0 of 75,468 | 2 of 50,265 | 0 of 73,379 |
| captures missed or spoiled | 2 of 9,085 | 42 of 5,562 | 0 of 9,085 |

The links hardly used their guards. The camera used all of its own: each capture of a row began only when the last had been
drawn and synced, so the delays added up.

## What was done

- **Slack goes where the cliff is.** Lateness harms only at the end of a contact or of a look. So the guards are 1 s
  to open, 4 to close, 1 a hop, 3 a look and 15 an order.
- **A capture starts as soon as the last is logged**, before that one is written.
- **Letters and signals go first, at the full rate**, and hold job data up for that long. They had a lane of 2%, and are
  under 0.001% of the traffic. The share kept from job data is now 0.2%.
- **Above speed 120 the guards grow with the speed**, to three times as much. The contact plan keeps its margin of 15 s, so
  it is the same at any speed.

Hours 13 to 15.5 on the quiet host, 1,362 jobs, one run each. Every promise held in all four. A p95 of so few jobs has
about 3 min of noise.

| speed 120 | mean wait, min | p95 | jobs re-planned | missed looks | late |
|---|---|---|---|---|---|
| no faults, before | 40.7 | 68.7 | 2 | 2 | 0 |
| no faults, now | 39.0 | 66.0 | 0 | 0 | 0 |
| churn, before | 46.5 | 87.3 | 413 | 10 | 1 |
| churn, now | 44.0 | 78.4 | 396 | 10 | 0 |

On the busy host, at a load average of 68, the clock was slowed to 104 and 7 of 823 jobs were re-planned, none late.

## Steps in a row

A busy processor falls behind by the time it takes to write each output, and catches up only by what rounding its slots to
whole seconds leaves: half a second on average. On a host that needs more, it is soon 10 s late, and plans break. So
there is a `step_guard_s`, which also grows above speed 120. One run each, no faults, and no job late in any:

| | step guard | speed reached | a step starts late, p50 / p99 | re-plans | mean wait, min |
|---|---|---|---|---|---|
| Kestrel at 300, hours 14 to 15.5, 823 jobs | 0 | 284 | 4.6 / 21.6 | 707 | 45.2 |
| | 1.5 | 300 | 0.3 / 6.5 | 6 | 41.3 |
| `small.toml` at 120 on two shared cores, the old guards | 0 | 120 | | 45 | |
| the new guards | 0 | 120 | | 26 | |
| | 0.5 (chosen) | 120 | | 4 | |
| | 1 | 120 | | 0 | |

The host was shared, and busier in the first run than in the second. Without a step guard, hours 13 to 15.5 at 300 on
the quiet host had 949 re-plans with the old guards, at speed 283, and 1,616 with the new, at 222, on a machine that was kept
waiting by its own host. Six more such runs, three of them with the guard, were cut off after 150 s and gave no figures.

On paper, with the other guards as they are now, a step guard of 0, 0.5 and 1 s gives a mean of 38.3, 38.5 and 38.6 min and
a band of 63.2, 63.8 and 64.8. Half a second doubles the delay that a host may have, for about half a minute. At speed 300
it becomes 2 s. The runs at 120 further up were made before there was one.

**One guard for every step of a row** was tried: half a second, and not twice that from the fifth step on. Four chains of 38
steps ran on `examples/tutorial.toml` at speed 120, on a busy host, one run each. With steps of 30 s, rounding gives a whole second
either way, and no plan broke. With steps of 30.5 s it gives nothing: each step began 0.2 to 0.4 s later than the last, and there were
3 re-plans against none, though no job was late. A second for every step would cost the main job a minute, as above. So the doubling
stays. It is now of `step_guard_s` itself, where it was `hop_guard_s`, so a slow disk has one setting to raise.

## Tried and left

- **Dating a capture back** to the end of the last, by up to 1.5 s. It did best: 0.2 / 0.9 / 2.4 on the busy host. But
  the record would show two captures at once, and pass only by the allowance for clocks.
- **Not reporting a piece whose signal was lost**, and **giving a link back the time of a late wake-up.** Neither was built.
  No signal was lost at speed 120 without faults, and a link is late by a tenth of a second.
- **Calling a lag of 3 s an overrun**, to match the look's guard. That was the run that was slowed to 104, mostly for the
  leader's lags. It stays at 5 s.
- **Smaller still.** The rest is worth about a minute, and a busy host already uses it up.
