# A proxy held back the stream of changes

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by** independent testing of the clients (model-run). Through nginx with its defaults, `/v1/changes` gave nothing.

**Cause.** nginx buffers an answer unless a header forbids it. Only the answer to a batch had that header.

**Fix.** Both streams have the same headers.

**Test.** `test_a_proxy_is_told_not_to_hold_back_the_stream_of_changes`.

**Cost.** None.
