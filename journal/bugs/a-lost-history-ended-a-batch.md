# One job's lost history ended a whole batch that accepted offers

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by.** Independent testing of the fixes for readers and clients (model-run), by reading the code.

**How it showed.** A job that was restored from the event logs alone has no history, and asking for that answers 409. If such a job had the key of a line, a batch with `--accept-offer` ended with that error, and its other refused lines got no answer. A test confirmed this. Release 0.4.0 did not have the bug.

**Cause.** The client reads the history of a taken key, to see whether the job had taken an offer before. When batches were changed to go in rounds, a refusal of that call was no longer caught.

**Fix.** The line keeps the answer that its key is taken, and the batch goes on.

**Tests.** `test_a_taken_key_whose_history_is_refused_does_not_end_its_batch`.

**Cost.** None.
