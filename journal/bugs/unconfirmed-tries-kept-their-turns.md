# Unconfirmed tries kept their turns

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**How it showed.** Behind a round-robin load balancer, 100 threads of one analyst submitted two jobs each. 15 got no answer, and the slowest took 48 s.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** A confirmation that reaches another site begins a new try there, so one submission left up to four tries that nobody would confirm.
Each kept one of the analyst's eight turns for 4 s.

**Fix.** A change gives its turn back while its client is being asked, and takes one again before the site goes on. It still counts among the token's 128 requests.

**Test.** `test_tries_that_nobody_confirms_do_not_keep_an_analysts_turns`.

**Cost.** A site may hold 128 parsed jobs of one analyst, where it held eight. A confirmed change may wait for a turn again.
