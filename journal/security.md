# Security: what closes each door, and what it costs

**The problem.** On one machine only the API needed guarding. On several, every radio, station and etcd port faces
a network, and a node believed whatever name its peer stated. `docs/security.md` has the threat model.

Figures are from a shared 32-core machine with a load of 60 to 100, with OpenSSL 3.0.19. A quiet one does better.

## Contacts: TLS, and not an integrity block on every bundle

With TCPCL's own TLS the node ID, the acknowledgements and the custody signals are all covered, and a replay fails
without any memory of our own. BPSec would have needed a key for each pair of nodes, and a window of seen bundles.
The price is a handshake for each contact (`benchmarks/tls.py`):

| | |
|---|---|
| a handshake, both ends together | 6.0 ms at best, 6.9 the median, 10.4 the mean under the heaviest load; 2,617 bytes |
| a 2.5 KB piece, both ends | 5 µs |
| credentials for 4,940 nodes | 3.5 s |

The guess had been 1.5 ms. 95% of it is inside OpenSSL, which also sends the authority's certificate each time, and
Python has no switch for that. On paper, 200,000 contacts a day take 1.9 cores at speed 120, and 0.02 at speed 1.
A radio dials 25 ms of wall time ahead, so at speed 120 the handshake is over before the 5 s guard has begun.

The small fleet with 60 jobs at speed 120, both runs at the same time, and both passing `overfly check`:

| | plain | `--tls` |
|---|---|---|
| wait, p50 and p95 | 1,441.4 s, 2,586.7 s | 1,441.9 s, 2,586.8 s |
| contacts missed, of 781 | 0 | 0 |
| control bytes a contact | 2,022 | 4,771 |
| processor time | 63.9 s | 76.8 s |
| memory | 994 MB | 1,092 MB |

Kestrel has not been measured with TLS here.

## Loopback: credentials always, and an HMAC for contacts

Loopback used to be trusted. Junk at a station's port crashed it, and any user of the machine could pass for a node.
Now every fleet has credentials, and the code for plain connections between stations is gone. Contacts were the hard
part, since the main job has to keep its speed:

| for each contact, both ends together (`benchmarks/tls.py`) | | on paper, for Kestrel at speed 120 |
|---|---|---|
| a TLS handshake | 7.7 to 8.6 ms | over 2 cores |
| an HMAC in each `SESS_INIT` | 14 µs | 0.004 cores |

Python 3.11 has no TLS with pre-shared keys. Unix sockets would have shut strangers out for nothing, but a contact would
no longer be TCPCL on TCP. Nobody but root can read or change a connection on loopback, so it is enough to authenticate
its start. The attack that remains is to listen on the port of a node that is down and replay what its callers send,
which the time in a proof defeats (`runtime/radio/proofs.py`).

The small fleet with 60 jobs at speed 120, both runs at the same time, at a load of about 110:

| | before | with credentials |
|---|---|---|
| wait, p50 and p95 | 809.7 s, 4,840.9 s | 810.7 s, 4,840.2 s |
| processor time of the 40 satellites | 22.2 s | 22.0 s |
| of the five porters, which carry etcd's peer traffic | 36.0 s | 47.9 s |
| of everything, in 92 s | 112.2 s | 125.6 s |
| control bytes a contact | 948 | 1,037 |

So the cost is about 0.15 cores, and it is at the five sites, not at each satellite. Kestrel was not measured.

## Letters: a seal from end to end

TLS ends at each relay, and an order crosses several. Any satellite could have ended another's job, or reported
in its name. A signature would do, but an HMAC is far cheaper for the leader, which reads every report. Each
satellite's key is derived from the sites' one, so adding a satellite changes nothing on the ground. The seal is
in the letter's body and not in a BPSec block, because every hop makes a new bundle, and because a report's last
hop, from a station to the leader, is no bundle at all. A counter for each sender would not do against replays:
letters overtake each other, and a rollback would turn it back. So readers remember seals for six hours.

## etcd: TLS in the site, not in etcd

etcd's own peer TLS would let in any certificate of the authority, a satellite's too, unless sites had a second
authority or a common name of their own, and its refusals would go to its own log. Outgoing peer traffic already
passed through the site, so now incoming does too, and etcd listens on a Unix socket. Only with credentials.

## Tokens: 403, and one key in the records

Answering 404 for another's job would hide that it exists, but 404 promises that a key was never admitted, and a
submission would give the key away in any case. Keys for each analyst would hide it, but the record of a run names
a job by its key alone. All tokens lie under one key, which a site reads at most once a second, and once more for
all the unknown tokens that are waiting: 1,000 strangers at once cost two reads.

**What failed.** uvloop's `connect_accepted_socket` returns its TLS layer where asyncio returns the protocol. The
stations' test passed, since they never wait to write, and the first real fleet crashed at its gate.
