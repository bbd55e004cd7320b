# The pool submitted a try that was hours old

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** the swarm, in seed 100000000501740067.

**How it showed.** In a run with `--pool`, the check said that an order started the next morning, though it had had daylight when its try was sent.

**Cause.** The order waited for the admission of its cells through an outage of the control sites, all within one try. The history so showed an answer after 110 minutes, for which no client waits.

**Fix.** A try that the pool has held for longer than `FROZEN_WALL_S` ends without an answer, and the next one finds the same cells.

**Test.** `test_an_order_whose_cells_wait_long_for_admission_keeps_every_promise`.

## Two errors of the swarm itself

- In half of the seeds, no client says how long it has waited. That also took the word from the pool, which always gives it, so ground control could not know of the wait for cells
  (seed 101000000105740490). The pool now states its own hold, and no client's wait. That seed is still an expected failure, since a second client's refusal makes the pool forget the first try.
- A trial ended 14 hours after the last submission, though a crowd in winter waited ten days for daylight (seed 110000000042740317). It now waits for the crowd's start.
