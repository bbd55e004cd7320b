# A paced job was refused because its source was held back

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by.** Independent testing of the fixes for readers and clients (model-run).

**How it showed.** The last line of a paced file read the product of the line before it, which was waiting for the quota. The reader was told to submit that job first, and the source was admitted later.

**Cause.** Untried lines went ahead of held ones, and a refusal for an unknown source was final at a first try.

**Fix.** A paced job that reads the product of an earlier line is sent only once that line has its answer. Only earlier lines count, so no two lines wait for each other.

**Tests.** `test_a_paced_reader_is_held_back_with_its_source`, `test_a_paced_reader_is_refused_if_no_earlier_line_gives_it_a_source` and `test_a_paced_batch_sends_lines_that_are_no_jobs`.

**Cost.** The client decodes each paced line once more. A reader goes at least one round after its source, even if it is urgent.
