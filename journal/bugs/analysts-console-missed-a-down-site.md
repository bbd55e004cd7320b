# An analyst's console was live while a control site was down

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** With one site stopped, an operator's pill named it, and an analyst's said *live*.

**Cause.** The console took the sites that are down from the overview, which analysts do not get.

**Fix.** `GET /v1/fleet` has `unheard_sites`, the control sites that the answering site does not hear. The console counts those too.

**Tests.** `test_an_analyst_sees_that_a_control_site_is_down`.

**Cost.** Any token can learn which control sites are silent.
