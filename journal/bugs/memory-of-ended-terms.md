# A site kept the memory of every term that it had led

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed.** A site grew by 2.5 MB for each term that it won.

**Found by.** The review at `3e71279`.

**Causes.** The timer of each job held its controller, and through that the whole leader with its ledger, until the timer was due. For a job that starts
tomorrow that is a day. And a leader's parts refer to each other, so only a full collection frees them, which a node makes once in 40 million new objects.

**Fix.** A job's timers end with the term (`Term.at`), the election lets go of a leader that has resigned, and a site collects its garbage after each term.

**Tests.** `test_a_site_keeps_nothing_of_a_term_that_has_ended`, and `test_a_site_frees_a_term_that_has_ended_without_waiting_for_the_collector`.

**Cost.** One full collection at a site that has just stopped leading.
