# A revocation whose answer was lost was reported as failed

**How it showed** (W9). `Client.revoke_token` raised `NotFound`, though the token had been revoked. `remove_outage` did the same.

**Cause.** The client repeats a try that has no answer, and the repeat finds nothing to delete.

**Fix.** The client first looks whether the thing is there. If it was, a 404 means that it has gone. A misspelt name still raises `NotFound`.

**Test.** `test_a_revocation_whose_answer_was_lost_has_worked`.

**Cost.** One more read for each of the two calls.
