# A restarted relay named no job

**Mechanism.** Blame. **Harm.** Other broken promise.

**Found by** the swarm.

**How it showed.** In seed 100000000401750251 a job was 68 minutes late, and its only failure named the sites. Its product waited at a relay, which rebooted across the booked pass. No site led until a detour had landed.

**Cause.** [A satellite that starts](a-restart-that-named-no-job.md) named only jobs whose product it had made and not begun to send. The seed had moved off the bug, and was traced at `a62c1ad7`.

**Fix.** It also logs `transfer_lost` if it relays a product whose booked slot has passed, or has sent only a part of its own. For that, the last piece's row is written once all of a product has left.

**What is left.** A product that has left only as a spare looks sent. If that spare lands before a site leads again, the satellite is not named.

**Test.** `test_so_does_one_that_restarts_while_the_product_passes_through_it` in `tests/simulation/test_setbacks.py`.

**Cost.** One more sync on a satellite for each product of several pieces.
