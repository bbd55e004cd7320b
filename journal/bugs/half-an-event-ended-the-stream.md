# Half an event ended a client's stream of changes

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**How it showed.** A site lost the records while a watcher caught up. `Client.changes` raised a `DecodeError`, and did not go on at another site.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** A site that can no longer vouch for a token ends the stream after any part of it. The client acted on each line, whole or not. It also took a Unicode line separator in a `reason` for the end of a line.

**Fix.** The client acts on an event only at its blank line, as the standard says, and asks again from the last whole one.

**Test.** `test_a_stream_that_ends_within_an_event_goes_on_from_the_last_whole_one`.

**Cost.** None.
