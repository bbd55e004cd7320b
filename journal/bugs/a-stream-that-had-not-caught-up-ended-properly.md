# A stream that had not caught up ended properly

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed.** `GET /v1/changes?after=0&follow=false` gave 200 and a whole body with 38 jobs of 90, when the site lost its majority between two reads.

**Found by.** Independent testing that held a record of clients' calls against the promises (model-run).

**Cause.** A failed read ended the stream, which suits only a watcher that follows. So did the limit on a stream's time.

**Fix.** Such a stream breaks off, in the same way as a download that cannot go on.

**Test.** `test_a_stream_that_cannot_catch_up_breaks_off_unless_it_follows`.
