# A client that ignored `Retry-After` delayed everybody

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**How it showed** (K67). While 2,000 connections of one analyst asked again at once, the sites gave 13,000 answers of 503 a second. Eight of that
analyst's jobs were admitted in 25 s, and another analyst waited 2.5 s at the median.

**Found by.** The measurement of bursts, and then a flood on real processes with four cores (model-run).

**Cause.** Turning a request away is work, and nothing limited it.

**Fix.** Beyond 50 a second for one client, after the first 2,000, a 401 or a 503 with `Retry-After` is held back for 4 s. In one run of the same
flood, 825 jobs were admitted and the other analyst waited 0.1 s.

**What is left.** An operator's token has no pace of its own. Its flood still made the analyst wait 2 s, where it had been 7 s, and two of ten tries
got 503.

**Test.** `test_a_client_that_keeps_being_turned_away_is_kept_waiting_and_no_other_is` in `tests/api/test_limits.py`.

**Cost.** A very large crowd on one token hears some of its 503s late.
