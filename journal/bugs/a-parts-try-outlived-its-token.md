# A part's try outlived its token

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**How it showed.** Jobs were admitted after their owner's token had been revoked, if the leader changed meanwhile.

**Found by.** Independent testing of the clients (model-run).

**Cause.** A try that was repeated kept the rights of the first.

**Fix.** The desk vouches for a try only while its owner has the same rights.

**Test.** `test_a_try_is_not_repeated_once_its_owner_has_no_token` in `tests/desk/test_clerk.py`.

**Cost.** One more read of the tokens for each try.
