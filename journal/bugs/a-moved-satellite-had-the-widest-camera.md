# A satellite that had moved was given the fleet's widest camera

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by.** The swarm, seeds 110000080306350 and 280306451.

**How it showed.** In a fleet of mixed hardware, one satellite got a new orbit. If it had no camera, the planner raised an error and admission logged an `internal_error`. If it had a narrow one, it was booked for targets beyond its reach, missed each capture, and was booked again, until the job was late.

**Cause.** Access windows are searched for each layer of orbits by itself. A layer whose satellites all had the same camera took a short cut, but with the widest angle of the whole fleet.

**Fix.** The short cut is taken only if all of the layer's satellites have that angle.

**Tests.** `test_a_satellite_that_moves_alone_keeps_the_reach_of_its_own_camera`.

**Cost.** None.
