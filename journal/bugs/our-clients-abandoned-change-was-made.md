# An abandoned change was made behind a proxy

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**Found by** a review of the client (model-run), as the first lead on the core. K13 and K14 are the same fault for other clients.

**How it showed.** Overfly's client gave up making a token. A proxy passed the request on afterwards, and the token was made.

**Cause.** A change with `If-Match` offered no confirmation. The version keeps a try from undoing a later change, but not from being made when nothing else has changed.

**Fix.** The client offers to confirm every change.

**Test.** `test_an_operator_s_change_that_our_client_has_given_up_behind_a_proxy_is_not_made`.

**Cost.** An operator's change takes at least one more round trip, with its body.

**What the fix broke.** Independent testing of it (model-run) found that an OEM of 2.9 MB never got through a line of 5 Mbit/s, since a confirmation had four seconds for its whole body.
Its head is now the sign of life, and the body has the time of any request: `test_a_confirmation_is_in_time_though_its_body_is_slow`.

## What cannot be closed

Take two runs. In one, a plain client sends a request through a proxy and waits. In the other it gives up, and the proxy keeps its own connection open.
The site gets the same bytes at the same times in both, so it must act the same in both. The contract requires it to carry out a submission or a cancellation in the first, with no further exchange (K13).

A proxy that adds no header makes an operator's change look like one of a direct client, which the manual allows to go without `If-Match` (K14).
To refuse it would refuse every such program, and all that use no proxy would gain nothing. So both remain, with one expected failure:
`test_a_change_is_given_up_with_a_plain_client_whose_proxy_keeps_its_connection_open`.
