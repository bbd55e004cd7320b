# The sign-outs of a token stay in the records after the token has gone

**Mechanism.** Security. **Harm.** Other broken promise.

**Found by** independent testing of the fixes for data and secrets (model-run), as a lead from reading the code.

**How it showed.** A token was revoked after one of its sessions had been signed out. The entry that lists those sessions stayed, with up to a kilobyte.

**Cause.** Nothing deletes such an entry, but a restore.

**Still open.** The revocation could delete it in the same commit. But a site reads the sign-outs from its latest copy of the records, and may go by tokens that are a second old. It would then let a session that was signed out read again for that long, which is worse than the entry. So this was weighed, and not built.

**Test.** `tests/known_issues/test_growth.py`.
