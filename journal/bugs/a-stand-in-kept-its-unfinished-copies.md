# A stand-in kept its unfinished copies

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**Found by.** Independent testing of the path of the data (model-run).

**How it showed.** A site was killed while it copied large products for a paused one. It still had 80 MB in six unfinished copies long after all sites were ready.

**Cause.** A starting site looked for surplus copies among the products' entries, and an unfinished copy has none.

**Fix.** It goes through the parts as well.

**Test.** `test_a_stand_in_that_restarts_deletes_the_copy_that_it_had_not_finished`.
