# A waking site carried out tries that had been given up

**How it showed** (W1). A client gave up on a paused site, got its answer elsewhere, and went on. When the site woke, it carried out the old
try. That ended a later pause, revoked a new token, brought back an outage, and admitted a refused STAPI order.

**Cause.** Only a submission was guarded, by a timer of one second from the site's waking. No timer can be enough: a site may be paused
just after it has looked at its clock.

**Fix.** One order for every change, in `ground/network/tickets.py`. The site notes the state that the change is to meet, then makes sure
that the client's connection is still open, and the change is made only if nothing about its subject has been decided since the note. A
repeat is sent after its first try was given up, so whatever follows the repeat overtakes the first try. A plain HTTP client need do
nothing but close the connection on which it has stopped waiting.

- The note is a ticket for the leader's decisions, the table's revision for tokens, and the job's record for a cancellation.
- A refusal, and a change that changes nothing, count as decisions. The leader now makes operators' changes one at a time.
- A client's goodbye can be lost. So a change that lay unread in the kernel for over a second gets 503 as well. That is a second
  guard, and the only part that rests on time.

Letting clients send a condition or a key of their own was the other way. It would have left every plain client as it was.

**Tests.** `tests/simulation/test_given_up.py`, `test_a_revocation_that_was_given_up_spares_a_token_that_was_made_since`, and
`test_the_site_can_find_out_whether_a_client_is_still_waiting`.

**Cost.** Each change takes one more exchange between a site and its API process. One whose subject was decided on since the site's last
ticket takes a second trip to the leader. Four messages between sites have a new last field.
