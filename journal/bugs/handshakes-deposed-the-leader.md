# A flood of TLS handshakes deposed the leader

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (K46). With 300 connections to each site that only said hello, the leader lost its term, and an analyst got 503 after up to 11 s.

**Found by.** A review of the code and its documents (model-run). A flood on real processes then showed it.

**Cause.** A handshake takes milliseconds of the event loop that carries Raft's traffic, and hundreds fell into one turn.

**Fix.** At every port with TLS, an address gets 30 handshakes a second, and two more for each that leads to valid credentials. With the flood from
another address than the analyst's, the term held and all 60 jobs were admitted, within 0.7 s each.

**A failed attempt.** With a first burst of 300, the term was still lost in the flood's first seconds.

**Test.** `test_an_address_gets_few_handshakes_unless_they_lead_to_credentials` in `tests/security/test_connections.py`.

**Cost.** A new connection from the same address as a flood waits behind it.

**Many addresses** at first got a share each, and pushed an honest caller's connections out at the limit. Addresses that have never shown credentials at a
port now share 120 handshakes a second, and give way first: `test_many_addresses_share_few_handshakes_and_keep_no_member_out`. That was not played on real processes.

**What is left.** Before its first handshake, nothing tells an honest address from those of the flood. So a newcomer waits among them and may be pushed out,
and every caller is new to a node that has just started. `tests/known_issues/test_security.py` shows that.
