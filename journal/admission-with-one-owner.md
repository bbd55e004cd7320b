# Admission with one owner

## The problem

A submission was decided by its key's shard, which asked the sequencer for a turn, a look-up, a plan and a write. That was five round trips to the shard and one read from a quorum before the write began.
The analyst's turn lasted through all of them, so at [real distances](one-machine-for-ground-control.md) the jobs of a batch timed out in their own queue.

## What was built

The sequencer decides a submission alone. It looks the key up in its own replica, has the job planned, writes it, answers, and sends the shard one message.

- **The replica may only call a key free.** The snapshot must show this term and the writer's last batch, or else a quorum is read. The archive's head is in the same snapshot. A key that is found is read again from a quorum, so no status moves backward.
- **The turn and the place end when the plan is in the ledger.** The plan counts against the analyst's shares from then, since the next job no longer waits for the write.
- **A batch has 64 jobs under way, where it had 16.** Those that wait together already share a sign of life, a read of the tokens and a write. So a message for a whole group would save no round trip, and was not built.

`python -m benchmarks distance calls batches`, one run each, on four cores of a busy machine:

| | p50 at the leader's site, s | at the farthest | three batches of 200 |
|---|--:|--:|---|
| `79d1a859` | 2.62 | 3.13 | 107 s, and 293 answers of 503 |
| one owner | 1.69 | 2.16 | 37 s, and no 503 |
| and groups of 64, with fewer round trips for tokens, etcd and the witness | 0.58 | 1.03 | 10.8 s, and no 503 |
| the target | 0.4 | 0.7 | 15 s |

The groups' own gain was not measured apart. What is left of an admission is one read of the tokens, the way to the leader, the commit and the witness.

## A job now waits for its shard after its answer

We first committed a plan for any shard that had once answered. The swarm then admitted a job to a shard that had been cut off for a second, and the job was late with no fault that had touched it.
So no first plan is committed while a shard has left a heartbeat unanswered for half a second. Such jobs wait without a place, which other keys need.

A shard can still die just as its job is written. The client's wait used to cover that moment. The audit now counts the time from a job's answer to its first `booked` as a wait for ground control, if that is longer than a piece may take to be stored.
To hold the answer back for the shard's word would have closed the gap too, at the price of the round trip that was to go.

## Who goes first in a crowd

A free credit went to whichever try came next. We measured the longest wait that the leader saw in the flood of `test_a_clock_that_slows_for_the_planners_turns_nobody_away`, as a share of that test's limit. The jobs came 8 to 11.5 s apart, in eight runs.

| each step with those before it | mean | worst | what the oldest job then waited for |
|---|--:|--:|---|
| one owner, and no order | 1.08 | 1.83 | a credit |
| the last places and one credit are for seniors | 0.87 | 1.37 | a credit for the next try of a job that had a place, and a planner |
| such a try needs no credit, and seniors are planned first | 0.84 | 1.16 | twelve conflicts in a row, after which it lost its place |
| six conflicts give the right of way | 0.74 | 1.08 | |

The order is not strict. A client that is away cannot be served, and when this flood's planners speed up, about a hundred younger jobs pass the oldest before it is back. A client that does not state its wait is a senior only at the leader.

- To keep a free credit for the oldest job would leave planners idle until its client came back, so that was not built.
- We first kept two places of every sender's share for seniors. With forty senders that was most of a share, and a fifth more tries reached the leader. Now only a share of eight or more keeps any.

## A plan whose try has given up

No job may be admitted while none of its tries waits, so such a plan cannot simply be committed. It is kept for the next try, which now needs no credit. If its start has passed by then it is mended, and if no try comes it is dropped.

## What is left of the intake

The leader must still count places to state credits, and to turn away a burst that comes before any statement. `admission/queue.py` has that arithmetic, together with the analysts' turns.
The slow start of tries for a shard that was behind is gone, since a try no longer costs a shard anything.

## A repair that other timings showed

With the new times of admission, a site that lags missed a pass, and the piece landed at another station. Its job was repaired, although the piece lacked only its way over a line. It is now waited for like any other that has reached the ground: 2,367 s against the repair's 2,343.
