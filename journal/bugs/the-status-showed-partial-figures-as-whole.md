# The status showed partial figures as whole, and the wrong nodes as down

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing of the console (model-run).

**How it showed.** Without the former leader, the console said "Refused in a day: 0" and "nothing binds". A dead host had 0 nodes down, while healthy stations counted as down. Without a majority, stopped sites were still listed as ready.

**Cause.** Two panels ignored `unread_sites`. The status gave the nodes that plans avoid, which the failure detector finds from missed contacts. With all satellites gone, it can blame only the stations.

**Fix.** The figures say that they are incomplete. A silent host's nodes count as down, also on the first page and the globe, and a station that is heard does not, nor does `overfly incidents` call it down. A site that cannot check a token says what that means, and an old readiness is unknown.

**Test.** `test_figures_that_lack_the_former_leader_s_share_say_so`, `tests/simulation/test_console_facts.py` and the last tests of `tests/api/test_console.py`.
