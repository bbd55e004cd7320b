# Valid links counted as a flood of handshakes

**Mechanism.** Security. **Harm.** Wrong answer.

**Found by** independent testing of security (model-run).

**How it showed.** Under `--tls`, 70% of the requests of 400 readers of a link timed out, and another analyst at their address waited 8 s.

**Cause.** Only a token told the server that a handshake had led to credentials, so links had the pace of strangers.

**Fix.** A link that is signed, unexpired and unrevoked tells it too. Its connections count apart from those of its maker. In one new run, none timed out, and the analyst waited 1.3 s.

**Test.** `test_only_a_valid_link_earns_its_address_more_handshakes`.

**Cost.** Whoever has a valid link can ask for as many handshakes as the holder of a token.
