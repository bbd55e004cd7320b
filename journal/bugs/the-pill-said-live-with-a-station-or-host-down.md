# The pill said live while a plain station or a host was down

**Mechanism.** The console and reports. **Harm.** Other broken promise.

**How it showed.** With a plain station stopped, an operator's pill stayed green. With the satellites' host dead, an analyst's did.

**Found by.** Independent testing of the clients (model-run).

**Cause.** The pill counted control sites that are down, and stations that are up without contacts. A plain station that is down is neither. The hosts came from a call that an analyst may not make, and their absence counted as all being well.

**Fix.** The pill counts plain stations that are down, and a warning names them. `GET /v1/fleet` has `silent_hosts`, the number of hosts that the site has stopped hearing. An analyst's pill still knows nothing of plain stations or of contacts. Only the leader does, and asking it for every analyst's page would add to its load. Its heartbeats could carry the counts.

**Test.** `test_a_plain_station_that_is_down_is_named` and `test_an_analyst_sees_that_a_host_is_down` in `tests/api/test_console.py`. What is left is in `tests/known_issues/test_what_analysts_are_told.py`.
