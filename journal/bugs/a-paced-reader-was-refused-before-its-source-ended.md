# A paced reader was refused while its source was under way

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by** independent testing of the fixes to paced batches (model-run).

**How it showed.** A paced file had a job and a reader of its product with a short deadline. The reader was refused for good, since its source was "delivered too late". With a quota of one job, the same file was admitted whole.

**Cause.** The client waited only for the source's answer. It took the reader's first refusal as final, since that does not pass by itself and the reader had not been held back.

**Fix.** A reader of an admitted line counts as held back, so its refusal is final only once the sender's earlier jobs have ended. A reader that can never fit gets its answer that much later.

**Test.** `tests/api/test_batch_rounds.py`: `test_a_paced_reader_is_not_given_up_while_its_source_is_under_way`.
