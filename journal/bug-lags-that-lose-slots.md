# Lags of the sites lost slots without slowing the clock

**How it showed (C21).** With processors on the ground, [a real day](finishing-on-the-ground.md) went from 100 repairs an hour to 800 once the
sites began to overrun.

**Cause.** One is known. A station's lag slowed the clock only past 30 s, a rule made for a leader that has no slot to miss. With
`[ground]` a station has slots on its line and its processors, which it loses after 10 s.

**Fix.** In such a fleet a station's lag counts from 5 s, and one of over 10 s counts for three of the governor's rounds.

**Test.** `test_a_few_lags_that_lose_a_station_its_slots_slow_the_clock`, in `tests/runtime/test_overrun.py`.

**Cost.** Such a fleet's clock is slowed sooner, so a busy host reaches a lower speed.

**Still open.** The lags themselves do as much harm as before; only the rule for which of them slow the clock has changed. The case that showed
the bug takes its lags from that rule, and passes only because they have shrunk with it, from 28 s to under 5. With lags of up to 28 s
it still has 148 repairs for 268 jobs, where it allows 13.

On four overloaded cores, 3e71279 and this version played that fleet side by side for 160 s. They had 145 repairs for 97 jobs and 126 for 93,
and neither changed its leader.

No whole real day has been played since. A fleet of 54 nodes at speed 100, on four cores that it shared with a test
suite, still had 296 repairs for 180 jobs. The clock is slowed only after lags have done harm, a cluster's not at all, and a station that
is silent for a second of wall time loses its steps at any speed. `test_sites_that_lag_again_and_again_cause_no_repair`, in
`tests/simulation/test_ground_processing.py`, is expected to fail.
