# Starved sites deposed each other while the clock ran on

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed.** The day in daylight, on real processes at `a62aabc7`, at speed 50 on ten cores of a busy host. From 9:47, with 1,485 jobs under way, there were 39 elections in three hours of mission time
and next to no job was admitted or delivered. The clock ran at about 30 throughout. We stopped it at 12:58. [The day with `[ground]`](spares-wedged-every-station.md) began to break down in the same way.

**Found by.** A whole day on real processes.

**Cause.** A site loses the lead by a lag of 1 s of wall time, but its lag slowed the clock only past 30 s of mission time, and only if that went on for most of five seconds. So the slower the clock, the more such lags were
ignored. After each slowing, it was back at its speed within a second or two.

**Fix.** A station's lag that makes it silent slows the clock at once, even if it is short of those 30 s. For 15 s after such a lag, the clock speeds up to no more than a tenth of its full speed. Lags that come again thus slow it step by step.

**Test.** `test_lags_that_cost_a_site_the_lead_slow_the_clock_until_they_stop` in `tests/runtime/test_overrun.py`.

**Cost.** `up` and `run` take longer on a busy host. A cluster of hosts cannot slow its clock, so its sites need processors of their own.
