# A wait for a source outlived its term

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**Found by.** A review of the design (model-run).

**How it showed.** With an unsaved source planted, a former leader woke 200 times a second for ever.

**Cause.** A reader waited for its source's plan to be saved, which never happens once the term has ended.

**Fix.** The wait ends with the term.

**Tests.** `test_the_wait_for_a_source_to_be_saved_ends_with_the_term`.
