# Preconditions on tokens, pauses and outages

**The problem.** A site makes a change only after a sign of life from its client. A proxy gives that sign in the client's place, so a try that a plain
client had given up could still end a later pause or revoke a later token. Only a header of our own, `Overfly-Confirm`, was safe, and no HTTP tool knows it.

**The options.**

| | |
|---|---|
| Shorter time limits | A proxy can hold a request for any time before the site sees it. |
| The number of the audit trail's latest entry as the version | It needs no new key. But a resume that finds no pause leaves no entry, so the abandoned pause before it would still be made. |
| A version for each name or node | Operators would seldom collide. But the API lists tokens and outages whole, and an `ETag` belongs to what was read. |
| **One version for each kind, replaced by every answered change** | Chosen. |

The version is a hash of the revision and the value of one entry of the records. For the tokens that is their table, which is already swapped by comparison.
For the pause and the outages it is a new key, which the leader checks in the change's turn and writes in the change's own commit. A change that finds nothing
to do writes it too. A request with `Via`, `Forwarded`, `X-Forwarded-*` or the like gets 428 unless it names a version.

**What it costs.** The client reads before each change, and changes of one kind collide. These are from `overfly up` with three sites on a busy host, old and new in turn.
The first new run shared its cores with a fault test.

| | before | after |
|---|---|---|
| one token, median ms | 16.8, 12.7, 14.1 | 32.5, 29.2, 22.9 |
| one pause, median ms | 15.0, 13.5, 13.2 | 42.3, 31.4, 27.5 |
| 160 tokens from 32 clients, s | 5.4, 6.0, 4.6 | 25.5, 8.2, 6.8 |
| 160 outages from 32 clients, s | 4.5, 3.8, 2.8 | 15.1, 8.1, 8.0 |

**Wrong guesses.**

- The client first counted its 412s against `retry_for_s`. The run of 25.5 s showed how near that came to giving up on a fleet that answered all the time.
  It now goes on while the version moves, and stops if it is given the same outdated one twice.
- We hoped to delete the tickets, the signs of life and `Overfly-Confirm`. The first two protect direct clients that name no version. The third protects submissions,
  cancellations and `accept-loss` behind a proxy, and the contract lets us ask no precondition of a submission or a cancellation.

**What remains.** A plain client behind a proxy can still have an abandoned submission admitted after a refusal, or an abandoned cancellation carried out.
The same holds for any change through a proxy that adds no header, if the client names no version. The site has nothing to tell these from a client that waits.
The contract gives those two calls no 428, and a 307 as the question would break every client that follows no redirect. So their test is still an expected failure.
`accept-loss` is not in the contract, and an abandoned one could give up later records, so a forwarded one must send `Overfly-Confirm`.
