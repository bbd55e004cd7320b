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
- A client's goodbye can be lost. So a change that lay unread in the kernel for over a second gets 503 as well, and so does one
  that waited over four seconds for the site's own process, which may be paused alone. That is a second guard, and the only part that rests on time.
- Both of those looked at a request's age once, and missed a pause that began just afterwards. Now each question whether the client waits also
  asks the kernel how long ago its last bytes came, and over 8 s means no. With the tickets, that is safe for a client that waits 10 s, unless its
  request was seconds on its way. A shorter limit would refuse changes that only wait for their turn. A STAPI order has none, since each of its
  plans may take a minute. What is left is a known issue.
- Accepting the loss of a part of the archive has a ticket too. Without one, an old try could give up a segment that was lost later.

Letting clients send a condition or a key of their own was the other way. It would have left every plain client as it was.

**Tests.** `tests/simulation/test_given_up.py`, `test_a_revocation_that_was_given_up_spares_a_token_that_was_made_since`,
`test_a_change_that_is_held_up_just_after_it_was_read_counts_as_given_up`,
`test_the_site_can_find_out_whether_a_client_is_still_waiting`, and `test_a_change_that_waited_long_for_the_site_counts_as_given_up`.

**Cost.** Each change takes one more exchange between a site and its API process. One whose subject was decided on since the site's last
ticket takes a second trip to the leader. Five messages between sites have a new last field.
A change that a busy site has not begun within 8 s gets 503, and must be sent again.
