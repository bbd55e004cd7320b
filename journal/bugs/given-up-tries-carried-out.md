# A waking site carried out tries that had been given up

**Mechanism.** Retries and the API. **Harm.** Wrong answer.

**How it showed** (W1). A client gave up on a paused site, got its answer elsewhere, and went on. When the site woke, it carried out the old
try. That ended a later pause, revoked a new token, brought back an outage, and admitted a refused STAPI order.

**Found by.** The review at `3e71279`. The fault check showed it too, by its rule `stale-request`.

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

## When the goodbye is lost

The second step above took silence for a sign that the client was waiting. If the close was lost, only the limits on time were left, and those did not cover a client
that waits 2 s, as the analysts of `overfly run` do, a request that was long on its way, or a STAPI order.

Now that step needs a sign of life that was given after the note, so the rule rests on no timer. A limit on time can only turn a yes into a 503.

- **Any client.** Every answer begins with `HTTP/1.1 `. The site sends two of those bytes ahead, and waits until the client's kernel acknowledges them. A closed
  socket answers new bytes with a reset, or not at all. After four questions the bytes run out and are completed to `100 Continue`, which HTTP/1.1 obliges a client to skip.
- **Overfly's own clients** send `Overfly-Confirm`, and answer each question themselves in a further request. That also holds through a proxy. The console changes nothing.
- Accepting a loss of the records had no note at all. It now notes the sites' labels, which differ from one loss to the next.
- A client can draw out its sign of life, so its token is read again afterwards.

**What cannot be mended.** Take two runs with a plain client behind a proxy. In one, the request is delayed and the client waits on. In the other, the client has given up,
and its close never reaches the proxy. The site receives the same bytes and the same acknowledgements at the same times in both, since the proxy speaks for the client, and
nothing in a plain request ties a repeat to its first try. It must serve the first run, so it serves the second. The same goes for a client that gives up without closing,
for a fifth question over HTTP/1.0, and for a kernel that does not count acknowledged bytes. Requiring the header would end it, but the documented calls have none.
The limits of 1, 4 and 8 s stay for those cases, and one expected failure shows what they miss.

**Tests.** `tests/api/test_signs_of_life.py`. It has the kernel drop the close, and sets every limit on time out of reach.

**Cost.** One more round trip to the client for each question, and one more read of the tokens. Overfly's own clients send a change's body again with it.
A client that expects a whole status line in its first read of a change's answer gets two bytes.
