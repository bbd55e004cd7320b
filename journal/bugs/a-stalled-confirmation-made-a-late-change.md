# A confirmation whose body was held up made its change late

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients (model-run), at `0096d7f5`.

**How it showed.** A proxy stalled between the head and the body of a confirmation. Overfly's own client gave up after 10 s and saw no change. Three seconds later the order was placed, or admission was paused.

**Cause.** So that a large change gets through a slow line, the site had been made to wait for a confirmation's body for as long as for any other. The sign of life could then be 15 s old.

**Fix.** The head is the sign of life, since only the client that was asked can name the question. If the body is still on its way when the time for a sign runs out, the change is made then. Only the answer waits for the body.

**Tests.** `test_a_change_does_not_wait_for_the_body_of_its_confirmation`, beside `test_a_confirmation_is_in_time_though_its_body_is_slow`.

**Cost.** A client that names a question in a slow request with another body confirms its first try all the same.
