# Every report made the leader go over its whole job again

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** Three busy hours of the reference day on real processes ran at speeds of 56 to 82, where they had run
at 111 to 118, and p95 rose from 69 to between 77 and 91 min. The simulator showed nothing, since it charges no time.

**Found by.** The main benchmark, on a quiet host.

**Cause.** Three fixes did their work anew for each report, and each took time in proportion to the job's plan.

- Before it freed an input, `Copies` made a whole estimate of the job for *each* saved output, once any node of the job
  had been out. It did so even when no order was due.
- `Losses` listed every holder of every output, to find that none was lost.
- `Credence` indexed the plan again. So did each estimate of a repaired plan, after a later fix.

That fed itself. A station repeats its report on a job by the wall clock, so a slower clock is no relief, and those
reports are read before telemetry. Jobs then ended later, and more of them were reported. In a profile of a leader that
had fallen behind, the first two took 19% of its samples, and telemetry was read up to 15 min late.

**Fix.** One estimate serves for all outputs, and is made only if an order depends on it. `Losses` keeps the outputs of
each node, and looks only at those of a node that is down, has restarted or lacks a piece. A controller keeps its `Credence` until its
plan changes, and a plan keeps its index. Two busy hours in simulation logged the same bytes as before. One thing did change afterwards: a holder that
has lost pieces of two outputs is now named with the later loss, where the order of the outputs used to decide.

**Test.** `tests/ground/jobs/test_work.py`, which counts calls.

**Cost.** None. What the fixes still cost is in [the sum](../what-the-fixes-cost.md).
