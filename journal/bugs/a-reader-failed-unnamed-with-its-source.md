# A reader failed with its source, and no failure named it

**Mechanism.** Blame. **Harm.** Other broken promise.

**Found by.** An independent check of the record of clients' requests (model-run).

**How it showed.** A client cancelled a job that no fault had touched. Its reader failed with the right reason, and without a `failure` event. `overfly check` excused that.

**Cause.** A source without a product was passed on only if some node was blamed for it.

**Fix.** It is always passed on, and the check demands that.

**Tests.** `test_a_reader_fails_with_the_reason_of_a_source_that_has_no_product` and `test_a_reader_that_fails_with_its_source_is_named`.
