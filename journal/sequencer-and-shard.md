# The leader is a sequencer and a shard

## The problem

Most of the leader's work is for one job at a time, and could be spread over processes. But the runner of the controllers held the ledger, the writer and the planners' queue,
the queue called back into the controllers, and any module could change `FleetState`.

## The design

The sequencer owns what is global, and a shard owns jobs. One ordered stream of msgspec Structs joins them.

| question | chosen | not chosen |
|---|---|---|
| How does a shard see the fleet? | A replica. Each change is a Struct with an `apply`, which both sides run, so the logic is written once. | Snapshots: the failure detector changes with every message of telemetry. |
| Who builds a repair's request? | The shard, when the sequencer asks, once a planner is free. | Sending it with the wish: it would be stale after a wait in the queue. |
| What keeps a job free to move? | The shard holds it, and its events wait, from the question until its plan arrives or it is let go. | The old rule that nothing is awaited in between, which no stream can keep. |
| How are messages delivered today? | By a call. | By a timer, which would change every simulation and prove nothing by its logs. |

A call would hide any reliance on a message arriving at once. So `tests/swarm/apart.py` encodes every message and delays it, for any scenario.

## Measured

Twelve swarm seeds from different families were played before and after the split. Eleven logged the same bytes. The twelfth, whose fleet is overloaded, differs and keeps every promise.

With every message encoded and delayed by a millisecond of wall time, 40 swarm seeds kept every promise. Of 890 scenarios, ten failed. One had found a bug: handlers were looked up by type, and so missed a message
with fields of a later release. Two failed for changes elsewhere, one counted the test's own counter as shared, and six rely on the exact moment at which something happens.

## What failed

A submission ended its turn in a `finally`. That also runs when the garbage collector closes the coroutines of an ended term, at a time that no seed decides, and it then resumed a coroutine that was closed already.
No message is sent from a `finally` around an `await`.

[Shards in processes](shards-in-processes.md) tells how the story went on.
