# An oversize piece took another job's slot on a line, and nobody said so

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by** the swarm, in seed 248303928.

**How it showed.** `delivery_held_up` named a job, and the record had no cause for it (P5.3).

**Cause.** A piece may end up to ten seconds after its slot. An oversize one did, and so the next job's piece lost its slot and waited for idle time. A line logged `large_output` only for the oversize piece's own job.

**Fix.** The sender also names a job whose piece loses a slot into which an oversize piece has run, as a contact does.

**What remains.** Nobody logs a cause if the oversize piece comes from another station, and takes the receiver's line.

**Test.** `test_a_piece_that_an_oversize_one_pushes_off_its_slot_has_its_job_named`.

**Cost.** None.
