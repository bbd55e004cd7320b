# A burst of orders deposed the leader, and then stopped admission

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

## The problem

Each check of an analyst's quota or fair share went over every live job, and hundreds of checks ran in one turn of the leader's
loop, so it fell silent. The queue for the planners was bounded by a count of 2,000, and by a backlog in mission time. So the leader took in
a whole burst and planned it to the end, though its clients had left long before.

## What was built

- **Running totals** (`sequencer/admission/usage.py`), by analyst, pool and minute. A check reads 180 bins of each pool, and the captures in the
  windows over the job's targets. Each check has a turn of the loop to itself.
- **A queue that is bounded in wall time** (`intake.py`), from how long recent plans took. Beyond it the answer is 503, before any read of the records.
- **A plan is committed only while a try waits.** The API process watches the connection, and the site tells the leader when it closes. A try also ends when
  its site stops waiting, which covers a lost message. No round trip is added to an admission.
- **A steady rate at each site** (`api/pacing.py`), since the leader's loop also parses the requests that come to its own site.

## Measured

Kestrel on real processes at speed 10, on four cores of a busy host, one run each. 2,000 clients each send one generated job at once. They ask again after
at most a second, ignore `Retry-After`, and hang up after 10 s.

| | `e5623a60` | `02139a07` |
|---|--:|--:|
| admitted while the clients waited | 30 | 17 |
| admitted after they had left | 418 | 0 |
| the next job's answer | none in 48 s | after 1.4 s |
| leaders deposed | 1 | 0 |

Then 150 analysts sent 600 jobs at once, and kept asking. 597 got 200 or 201 and 3 a refusal, within 165 s, with no election and no failure.

The busiest hour of the reference day, 559 jobs under churn, was simulated before and after the change. The waits were the same: 35.1, 57.6 and 75.9 minutes at p50, p95 and p99.

**The cost** is in the first row. All four cores were busy, and the two planners got about a sixth of them. The rest went on answering clients that came back
after 50 ms. A request that waits in a long queue costs nothing, and one that is turned away comes again. Overfly's own client waits a second after such a 503.

## Wrong guesses

- *Turning away at each site's door is enough.* A 503 hides a client's first try from the leader, and without a fault no event can excuse a late job.
  So nearly all tries still reach the leader, which remembers them. A site that does turn tries away says so: see [first tries](first-tries-guessed.md).
- *An urgent job only needs a longer queue.* In a flood at six times the planners' pace, 23 of 30 urgent jobs were refused, since routine jobs had filled the
  queue before the first plan showed how slow planning was. Counting only urgent jobs against an urgent one left 17. They now also get twice as long before a refusal, as they did before.
- *The clock's governor needs no change.* A short queue hides the backlog from it. So it also sees how long the oldest job has been turned away, unless that was by its analyst's own queue.
