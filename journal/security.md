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

## The design as of 8 January 2027

### Credentials

`issue_credentials` in `security/trust.py` makes an authority, and a P-256 key and certificate for each node. They
last ten years. A certificate names its node, and what a node may do follows from that name in the fleet file. So
a node that is taken out of the file is turned away. There is no other revocation: if a key is stolen and its node
stays, issue everything anew. No node needs `ca.key`, and in a cluster only the operator's bundle has it.

| service | protection | who gets in |
|---|---|---|
| `api` | TLS 1.3, except on loopback without `--tls`. Only a control site's certificate names a host. `ca` in `endpoints.json` is what to trust | a token |
| `contact` | TCPCLv4's TLS (RFC 9174), both ways. The node ID in `SESS_INIT` must be the certificate's. On loopback without `--tls`: an HMAC in each `SESS_INIT`, under a key that is made at each start and never leaves memory | the peer of a contact that is open now |
| `terrestrial` | mutual TLS. The sender is whom the certificate names | any host, but only to fetch the contact plan from a control site; stations. Only control sites have shards. They and the hosts that only plan may lend planners, so those hosts see every job |
| `etcd peer`, `etcd status` | mutual TLS from site to site. etcd itself has no port: it listens on Unix sockets in a folder that only the site's user can enter | control sites |
| `control_bundle` | a signature from end to end | ground control, or the satellite that it names |

A custody signal never leaves its contact, so TLS is all that it needs: one that is changed, repeated or recorded
from another contact ends the session.

Whatever is turned away is logged as a `rejected` event with its `service`, `caller` and `why`: at most 60 a minute
for each service, and then a count. A failed handshake at the API is the exception, and is not logged.

No port can be filled with connections that prove nothing. The API holds 1,024 that have shown no token, and every
other port 128 that have not named their node, or fewer where a process may open few files. A new one is always let in, and the oldest from the address that has the
most is closed (at a radio, simply the oldest). A flood of handshakes still uses a node's processor, so on an open
network put a firewall before the ports between nodes.

Within a site, the API process passes requests on over a Unix socket in a private folder, and the site reads from it only
if the kernel says that the caller is in its own process group. Workers have unnamed socket pairs, which nobody can dial.

### Control bundles

Commands and telemetry cross relays as control bundles, so each carries an HMAC-SHA256 under a key that only its
satellite and the control sites have (`dtn/signatures.py`). This does the work of a BPSec integrity block, but is not in
that format, and does not hide the control bundle. A node accepts a control bundle once, and none that is six hours old.
A genuine control bundle often arrives twice by accident, and a replay cannot be told from that. So the second is
dropped without a `rejected` event. A node logs `duplicate_control_bundles` instead, at most every ten minutes, with the
`count` since the last.

One satellite may also ask another whether it still has a piece. They share no key, so each signs with that of its certificate, which goes along
(`security/seals.py`). Each such message has its time, so a replay tells nothing new. A satellite that lies there can put off a spare only where it
is the other holder, and cannot have one of the last two copies deleted.

A station's own commands and telemetry cross no relay. They go over the terrestrial network, which has mutual TLS, and are not signed.
Every message there is checked against the name on its sender's certificate, and `ground/network/border.py` lists what a plain station may send.

A job's commands, pieces and reports bear its *seal*, an HMAC of its key that only a control site can make. After an accepted loss, a report of a job that
the records lack counts only with that seal, so no member can take a key by making a job up.

A satellite that restarts, or a new leader, has forgotten what was accepted. So it [accepts nothing that was sent before it began](bugs/control-bundle-replayed-after-restart.md).

### Job data

With each command, ground control signs a *warrant*, which lets that node make just those attempts at those steps. The node signs each output once,
with its lineage and the SHA-256 of every piece. Each piece carries both signatures, which are Ed25519 (`dtn/proofs.py`).

A node verifies them before it keeps a piece. So no step reads a changed piece, no site accepts one into a product, and none is reported as a copy. A relay
that only passes an output on checks no signature, until it is to keep a piece of it or is sent one twice. A changed piece is logged as `rejected` by the
service `store`, and its job is repaired as if that copy had been lost.

The key of the warrants follows from the token that the fleet began with, and its public half is in every node's key file. So pieces stay valid when the keys
are renewed. A simulation signs and verifies in the same way, with fixed keys.
