# The pill said "live" while a station or a host was down

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** It stayed green for everybody while a plain station was down, and for analysts while the host of all satellites was dead. It also knew nothing of a fleet that is too slow to admit jobs.

**Found by.** Independent testing of the console and products (model-run). The last case was a lead from reading the code.

**Cause.** The pill counted only control sites among the stations that are down. Hosts and contacts came from calls that an analyst may not make, and their absence counted as good news.

**Fix.** `GET /v1/fleet/troubles` gives any token the counts, without names, from the status that each site gathers at most once a second. The pill needs that source to be current. The counts are not in `GET /v1/fleet`, since the status may wait for a slow site, and clients need that call at once.

**Test.** `test_a_plain_station_that_is_down_is_named`, `test_an_analyst_s_pill_tells_of_each_trouble` and the test after it in `tests/api/test_console.py`, and the tests of the troubles in `tests/simulation/test_console_facts.py`.

**Cost.** An analyst's visible tab makes one more request every 2 s.
