# Repairs sent pieces to the same full station again and again

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the swarm, with disks that were made to fill up while jobs ran (seeds 45000219 and 44000242).

**How it showed.** A station filled up and refused a job's pieces. Up to seven repairs in a row sent them there again, which cost the job 24 minutes.

**Cause.** A repair avoids a full station only if it has nothing of the job, or has dropped a step. This one had some inputs, or a step that waited for them.

**Fix.** A full station that has broken two plans in a row is avoided too, unless no repair can do without it.

**Test.** `test_repairs_leave_a_full_station_that_has_only_some_of_the_inputs`.

**Cost.** What only that station has may be made again.

**What is left.** With two of three sites full, a job is still repaired many times (seed 45000233).
