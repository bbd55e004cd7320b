# A sign-out left its session valid

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the console (model-run).

**How it showed.** After a sign-out, the session's value still got 200, until the fleet stopped.

**Cause.** A session was a function of the token and the run, so no site had anything to forget.

**Fix.** The console's sessions are numbered, and a sign-out writes that number to the records: see `security/sign_outs.py`. Each site reads its own copy, so a call takes no further round trip.

**Test.** `test_a_session_is_refused_after_signing_out`, and the last two tests of `tests/api/test_sessions.py`.

**Options not taken.** Sessions in one site's memory would fail behind a load balancer. One counter for each token would sign out everybody who shares the first token.

**What is left.** The first token's session is still taken by a site that has no majority and has not read the sign-out. To refuse it would close the console just when it is needed.
