# One way for processes to call each other

**The problem.** Six conversations between processes each had a format of their own. A reader had to learn all six, three
of them trusted pickle, and none of those three could be type-checked.

| between | before |
|---|---|
| a site and its API process, for the job records | pickled tuples, and `getattr` on whatever name arrived |
| the API process and the site, for HTTP requests | pickled ASGI messages, with an empty frame for the end |
| a supervisor and its fork server | `multiprocessing.Pipe`, which pickles |
| a site and its planner workers, own or borrowed | one letter and MessagePack; a bare process id; an empty frame for an exception |
| a site and its geometry worker | JSON pairs, with tasks named by strings |
| control sites, for their etcd members' status | lines of JSON, and a raw stream behind an 8-byte length |

**The choice.** All six now use `aio/rpc.py`: msgspec types as MessagePack, in length-prefixed frames. A receiver names the type
that it expects. `Channel` is for a process with an event loop, and `BlockingChannel` for one without.

It is a channel of messages and not a framework of calls, because only the job records have several calls in flight on one
connection. Planner workers need changes and requests in one order, and the relay streams both ways.

**Options.** Only the first was built. The others were ruled out by reasoning, and not measured.

| option | verdict |
|---|---|
| msgspec on Unix sockets | chosen: msgspec already defines every type that is sent |
| gRPC | it does not survive a fork, and nodes and planner workers are forked; every type would need a protobuf twin |
| `multiprocessing.connection` | it pickles, and has no asyncio side |
| ZeroMQ | it reconnects and queues out of sight, but a ledger replica is right only because a lost message ends its connection |
| HTTP for the relay | the site would parse each request again, and the token's holder would travel as a header |

**Cost.** The median round trip of `get_many` through the records proxy, with both ends in one process and values of 800 bytes.
Two alternating runs of 3,000 calls each, on a busy machine:

| keys | pickle | msgspec |
|---|---|---|
| 1 | 39 and 28 µs | 36 and 36 µs |
| 100 | 235 and 175 µs | 158 and 156 µs |

A status read does not cross this boundary at all: the API process answers it from its own replica.

**What stayed.** The site still asks the kernel who is calling before it reads a relayed request. That check was there because of
pickle, but a relayed request also says whose token it had, so it is still needed. The size limits on a geometry answer and on
a message between sites are the same. Messages between stations, which the cores encode, share only the framing.

**Surprises.**

- A decoded `Fleet` equals the one that was sent, but its whole-number defaults come back as floats. The contact-plan cache is
  named after the fleet's bytes, so `overfly run` must look for it under the decoded fleet.
- Decoding enforces the limits of the input files. A planner worker therefore decodes a request inside the code that reports a
  failed plan, so a bad request is refused instead of being retried for ever.
- An area's JSON may hold integers that MessagePack cannot, so it travels as JSON inside its message.
- It did not make the code shorter: declaring each message takes about the lines that the six formats did.

## The processor time that authentication added

Putting etcd's peers behind mutual TLS made a small run dearer: 60 jobs on `examples/small.toml` at speed 120. The first guess was
imports in each node. Sampling every process showed that nearly all of the rise was in the API processes, which carry Raft's
traffic through their tunnels. Each site checked its member ten times a second with a linearizable read, which is a Raft round
of all sites. Now it does so twice a second while every site votes and has a quorum, and as before otherwise (`rules.is_steady`).

| CPU-seconds, one run each on a busy machine | all | API processes | etcd |
|---|---|---|---|
| `1170729`, before TLS | 116 | 37 | 27 |
| with TLS | 137 | 53 | 28 |
| with `aio/rpc.py` | 138 | 54 | 33 |
| with fewer checks | 117 | 41 | 21 |
