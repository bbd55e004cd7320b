# A stop's hardware waits for an announced change

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of stops and stations (model-run). It is open.

**How it shows.** An antenna was announced for 20 hours ahead. A stop's file then took back the cameras of an earlier refit, but captures were still booked on those satellites.

**Cause.** `Outlook.restated` records a stop's hardware as a change of the roster. Those begin in their order, so it begins with the last one that is announced.

**Why it is open.** `Almanac.roster` relies on that order, so an earlier start alone is no safe fix. None was tried.

**Test.** `test_a_stop_takes_a_refit_back_at_once_though_another_change_is_announced` is a strict expected failure, and its control passes.
