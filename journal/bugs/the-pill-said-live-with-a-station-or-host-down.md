# The pill said live while a plain station or a host was down

**Mechanism.** The console and reports. **Harm.** Other broken promise.

**How it showed.** With a plain station stopped, an operator's pill stayed green. With the satellites' host dead, an analyst's did.

**Found by.** Independent testing of the clients (model-run).

**Cause.** The pill counted control sites that are down, and stations that are up without contacts. A plain station that is down is neither. The hosts came from a call that an analyst may not make, and their absence counted as all being well.

**Fix.** The pill counts plain stations that are down, and a warning names them. `GET /v1/fleet` has `silent_hosts`, the number of hosts that the site has stopped hearing. Only the leader knows of plain stations, of contacts, and of hosts too slow for any job to be admitted, which the pill had also missed. `GET /v1/fleet/troubles` gives those to any token, without names. They come from the status, which a site gathers at most once a second however many pages ask. They are not in `GET /v1/fleet`, since the status may wait for a slow site.

**Test.** `test_a_plain_station_that_is_down_is_named` and `test_an_analyst_sees_that_a_host_is_down` in `tests/api/test_console.py`. The rest is in `test_an_analyst_s_pill_tells_of_each_trouble` there, and in `tests/simulation/test_console_facts.py`.
