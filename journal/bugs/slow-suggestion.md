# An invalid job froze the site that read it

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (C1). A job of 160 KB with a misspelt input kept a leader's loop for over a minute, from a token with no quota.

**Found by.** The fault check, by its rule `calm`, in the review at `3e71279`.

**Cause.** `suggestion` ran `difflib` on every step id. A comparison takes up to the cube of the names' length, and the client chose both.

**Fix.** Only a word of up to 32 characters gets a suggestion, and it is compared in full only with the twelve choices that share the most
letters with it. The rest of a job's validation is linear in a body of at most 20,000 values. The costliest of five jobs that were made to be slow took 19 ms.

**Test.** `test_a_suggestion_compares_only_a_few_short_names`.

**Cost.** A longer name gets a list of choices in place of the nearest.
