# A plan that broke while no site led named no site

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** the swarm.

**How it showed.** In seed 46305460, a job was hours late. Its only failures came after its deadline, and named only satellites, though its capture had long been on the ground.

**Cause.** A satellite had broken the plan, but the time was lost because no site led. The new leader did not name the sites.

**Fix.** A leader that was away when the product was due names the sites that have had faults since, beside the nodes at which the plan broke.

**Tests.** `tests/ground/jobs/test_breaks_without_a_leader.py`.

**Cost.** None.
