# A revoked token got the rest of its download

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (C10). A client read the first bytes of a product, had its token revoked, and six seconds later read all the rest.

**Found by.** The review at `3e71279`.

**Cause.** The token was checked between the messages of a stream, and a product that is not stored in parts is one message. So is a quick
look, or a backup's snapshot.

**Fix.** Every body is cut into parts of 64 KB before the check, and the kernel takes only 128 KB ahead of what it can send.

**Test.** `test_an_answer_that_is_sent_whole_stops_once_its_token_is_revoked`.

**Cost.** A site that cannot read the tokens breaks off any answer of over 64 KB, as it did a stream. The client goes on elsewhere.

**Again.** A tester of the clients' tools got a whole small product long after the revocation. It had been on its way from another site, and an answer of one part was never checked.
The answer to a read is now checked as it begins, and becomes a 401, or a 503 if the tokens cannot be read: `test_an_answer_that_was_long_in_the_making_is_not_given_to_a_revoked_token`.
