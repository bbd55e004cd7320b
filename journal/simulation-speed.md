# The speed of a simulated day

**The problem.** The reference day should simulate in 5 minutes, and took 510 s. One process runs all 494 nodes.

**Where it stands.** The target has not been shown. At `f5e99ca`, on 32 cores that had more work than they could do:

| reference day | wall time | main process, CPU | waiting for plans | planners, CPU | check |
|---|---|---|---|---|---|
| no faults | 552 s | 401 s | 71 s | 185 s | passed |
| `churn.jsonl`, with a profiler on | 743 s | 547 s | 87 s | 333 s | passed |

The rest of the wall time went to other programs. Replaying the run's own trace with free cores for the planners leaves
47 s of waiting. A fixed loop, timed all through the run, took 1.7 times its best, since cores were shared. That would put
a day without faults at about 270 s on a quiet host. It is an estimate, and we had no such host to try it on.

**How we measured.** Two versions ran side by side on one slice from 12:00, and were compared by the main process's CPU
time. The same code then differed by up to 5%, so smaller gains are read from shares of a profile. A change that should
alter nothing had to leave the same events, history and contacts, byte for byte.

## Where the time went

A day at `1554bce`, by samples of the main process. It waited for planners in 19% of them. The rest is flat: no line of
work has over 4%. A job is 234 pieces put in stores, 50 crossings of a piece, 84 of a letter and 22 executions. An idle
fleet costs 0.35 s an hour.

| | share |
|---|---|
| stores: cutting, checksums, the index, scrubbing | 11% |
| imaging | 8% |
| the timeline | 7% |
| satellites' sweeps | 6% |
| ground control's cases | 5%, and about 18% of CPU time under churn |

## What we kept

| step | gain | record |
|---|---|---|
| A piece that arrives wakes only the shipments of its own output. A sweep finds what is overdue once, not once a job. Custody is not reviewed before the first contact that it waits for. Outputs remember their hash. Closed contacts leave no cycle to collect. | 27.4 to 25.4 s for 500 jobs | the same; under churn two pieces of one repair swapped places on a link |
| Contacts are planned ahead by another process. | a plan no longer stalls about 1 s for each two hours | the same |
| A plan takes 4.2 mission seconds, not 3. The leader plans 4.8 s ahead anyway, so orders leave no later. | waiting, by the day's trace: 70 to about 48 s | differs: see below |
| A belief is formed a shipment at a time, not a piece at a time. | 7.5% to 6.6% under churn | the same |
| A capture's angles come from one position, worked out without arrays. | 2.6% to 1.0% | the same |

With all of it, and with `pauses.md`, which did away with 38 timers a capture, 1,323 jobs went from 52.0 to 46.8 s of CPU
and from 15.1 to 11.6 s of waiting. Other work landed between the two.

With 4.2 s, four seeds of 700 jobs under churn gave a p50 of 2,389 s against 2,386, and a p95 of 4,610 against 4,567. Between
seeds the p95 ranges from 4,512 to 4,718.

## What we tried and dropped

- **Imaging in another process**, eight executions to a message. With imaging left out altogether, 700 jobs took 23.0 s
  and not 28.1, so this looked like the one large gain. But a message cost about 0.5 ms, and its answer had to be waited for:
  29.4 s of wall time against 29.3. Larger batches and buffers changed nothing.
- **Imaging while waiting for a plan.** The waits are a few long ones, for the largest jobs, and the work at hand runs out:
  1 s of 30, for a new port.
- **Stand-ins of 200 bytes** for all outputs but the product, to spare the caches: 23.0 s either way. The cost is in the
  number of pieces, not in their bytes.
- **A planning time that grows with the job.** A plan takes 5 ms for one capture and 41 ms for twelve. With 1 s and 0.6 s a
  capture, the day would wait 24 s for plans; with 1 s and 1 s, 11 s. But the leader then plans further ahead for every job,
  and the second raised the p50 by 15 s. Waits come first.
- **Huge pages** (`PYTHONMALLOC=malloc GLIBC_TUNABLES=glibc.malloc.hugetlb=1`): nothing on a slice, and 379 s against 401 on
  the day. They must be set before Python starts.
- **MessagePack in place of pickle** to the planners: 1% under churn, for twenty lines. To the check's workers: 0.8 s of 57.

Encoding events, which we had suspected, is 2%, and collecting garbage under 1% of a day.

## What is left

Most pieces belong to an output that never leaves the satellite that made it. Cutting an output only when it is
first shipped would spare perhaps a tenth, but reports, restarts and repairs all count in pieces. Spreading nodes over
processes would have them meet every 0.2 mission seconds, the time that a letter takes to cross.
