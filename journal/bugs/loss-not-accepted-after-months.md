# A loss could not be accepted in a fleet with a long history

**Mechanism.** Backup and restore. **Harm.** Security hole, crash or hang.

**How it showed (C30).** With 650,000 products at one site, `accept-loss` never took effect.

**Found by.** The review at `3e71279`.

**Cause.** That site needed over 5 s to list them and sent nothing meanwhile, so the site that was recovering took the transfer for stalled.

**Fix.** A site says twice a second that it is still gathering. A longer limit would only have moved the bug, and made a dead site cost more.

**Test.** `test_a_site_is_waited_for_as_long_as_it_is_gathering_its_remains`.

**Cost.** One more kind of message between sites.
