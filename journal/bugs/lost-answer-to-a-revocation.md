# A revocation whose answer was lost was reported as failed

**Mechanism.** Security. **Harm.** Wrong answer.

**How it showed** (W9). `Client.revoke_token` raised `NotFound`, though the token had been revoked. `remove_outage` did the same.

**Found by.** The review at `3e71279`.

**Cause.** The client repeats a try that has no answer, and the repeat finds nothing to delete.

**Fix.** After a try that had no answer, a 404 counts as success if the audit trail has that deletion. A misspelt name still raises `NotFound`.

**Test.** `test_a_revocation_whose_answer_was_lost_has_worked`.

**Cost.** One read of the trail, and only in that case.

**Found later.** The trail does not say whose deletion an entry is. So after any try without an answer, a name that had been revoked long ago counted as revoked now.
The client no longer reads the trail. A 404 is a success only if the thing was there during the call. For a token, the site's question whether the client is still waiting shows
that, and for an outage one read of the list beforehand. The same test now ends with that case.

**Its twin.** A tester of the operator's tools lost the answer to `overfly accept-loss`, whose repeat then said that nothing was changed. After a try that may have been carried out, the client now asks
whether the trail's latest entry about backups and losses is an acceptance: `test_a_loss_counts_as_accepted_though_the_answer_that_said_so_was_lost`. An earlier acceptance can pass for this one, which errs on the safe side.
