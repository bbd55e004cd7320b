# Makers sign their outputs

**The problem.** A piece's checksum was against damage. A relay that had been taken over could change the bytes and mend it, and the job then delivered a wrong product.

**Options.** Only the last was built.

| option | what speaks against it |
|---|---|
| The maker signs with its certificate's key | `up` makes a new authority at every start, and a cluster may renew its keys with jobs under way, so pieces on disk would turn invalid. A relay has a certificate too, so only a node that knows the plan could tell its signature from the maker's. |
| The maker reports a digest, and ground control hands it to the reader | Each step would wait for a round trip to the ground. |
| Commands give readers the maker's key | The holders of backups and spares, and the stations, have no command. They would keep a changed piece, refuse the true one, and be counted. |
| **Ground control warrants the maker, and the piece carries both signatures** | Every node needs one more public key, so a cluster's bundles must be issued again once. |

With warrants any node can judge any piece alone. So the rule is in one place, `Store.take`, and the table of holders, the planner and the products know nothing of it.
The warrants' key follows from the fleet's lasting secret, and the nodes' keys are renewed with their credentials.

Both signatures are over the root of a hash tree: one over a command's outputs, and one over an output's pieces. A list of digests in every label would grow
with the square of the count, and one digest of the whole could not tell which piece was changed.

**What it costs.** These are from a simulation of 118 jobs of the reference day on Kestrel, on a busy host, with each node remembering only its own verifications.

| for each job | count | CPU, ms |
|---|--:|--:|
| satellites hash and sign their outputs | 21.4 | 6.7 |
| satellites hash the pieces that come | 50.2 | 0.6 |
| satellites verify signatures | 7.3 | 2.1 |
| stations hash pieces and verify signatures | 22.3 and 5.9 | 2.2 |
| the leader warrants commands | 6.2 | 0.6 |

So satellites spend 9.4 ms more on a job. If every relay verified, they would check 33.4 signatures a job and not 7.3. That is why a relay takes an output on trust while it only
passes it on. One Ed25519 signature took 62 µs to make and 191 µs to verify, against 41 and 130 µs for ECDSA on P-256. Ed25519 was chosen since its keys follow from a seed,
and its signatures are the same in every simulation.

A proof has 373 bytes on average, on a piece whose real size is 4,200 at the default `byte_scale`. A command has 64 bytes more. Most outputs never leave their satellite,
so signing only those that do could save much of the first row. It was not tried.

**A hole that the liar found.** A relay checks a piece only once it is to keep it. One way to that was missed: a piece in the trail is kept when its origin comes into doubt.
A forged one then counted as a true copy, which a repair could have had a step read there. Of the liar's first 400 or so new seeds, 7178 showed it. The trail now checks too.

**Old pieces.** The upgrade signs what lies on each disk, under a warrant that it makes itself, so no node has a path for unsigned pieces. That takes the fleet's token.
A host without a control site is refused while it holds pieces, until its operator lends it the token for one start.

**What is left.** A maker that has been taken over can make a wrong output, or sign two versions of one. A relay can still swallow a piece, and a changed piece is repaired in the same way.

**Tests.** `tests/dtn/test_proofs.py` changes every field. `tests/simulation/test_forgery.py` has a relay forge in five ways, before, after and in place of the true piece.
The swarm's liar forges too, and fails if any node keeps what no maker signed.
