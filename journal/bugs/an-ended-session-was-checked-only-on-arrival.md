# An ended session was checked only on arrival

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the fixes for data and secrets (model-run).

**How it showed.** A session was signed out while one site's etcd was paused. A request that was then sent to that site made an operator's token, in 3 rounds of 4. With no fault at all, an open stream of changes showed a job that was submitted ten seconds after the sign-out.

**Cause.** A session was looked up once, in the site's own copy of the records, and then swapped for its token. The fresh read before a change, and the check before each part of an answer, saw only that token.

**Fix.** A request keeps its session's number, and every check in `api/guards/access.py` gives both to `Tokens.holder`. That looks at the sign-outs after its read of the tokens, which has brought the site's copy up to date. A session's job is no longer admitted on presumed tokens, since its commit would not notice a sign-out.

**Cost.** A job from the console waits for reads of the tokens, and the first token's session now waits for them as any other does. A site without a majority answers that session's changes, and its searches by POST, with 503. Its other reads go on, after waiting for one read to fail.

**Test.** `tests/api/test_sign_outs.py`.

**Options not taken.** If a sign-out wrote the head of the tokens, a job's commit would notice it. But any analyst's sign-out would then fail an operator's precondition, and the first token's session would still need a read.

**What is left.** The first token's session can still read at a site that has no majority and has not read the sign-out. A change that had passed its last check before the sign-out may finish after it. That includes a change to the tokens, which a revocation stops even then.
