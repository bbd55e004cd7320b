# A job was failed as not captured while its product was on its way

**Mechanism.** Planning and repair. **Harm.** Lost data.

**Found by** independent testing of the fixes for data and secrets (model-run). It was never released.

**How it showed.** A camera took a capture in its window, saved the product at a neighbour, and lost its disk before its report was down. The job failed nine hours before its deadline, and the holders deleted the product.

**Cause.** [The rule that gives a job up at a closed window](a-job-that-could-never-be-captured-was-on-time.md) believed a camera that had restarted, as long as no node of the plan was suspected. A holder between two contacts is not suspected, and one on a detour is not in the plan.

**Fix.** Only a camera that has run all through its slot can say that it took nothing.

**Cost.** A job whose camera was down during its last slot again waits until an hour after its deadline.

**Test.** `test_a_camera_that_has_restarted_cannot_say_that_it_took_no_capture` checks the rule alone. In 62 tries on the swarm's fleets, none showed the bug, so only the tester's script plays it whole.
