# Copies took the room of an admitted job

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**Found by.** A review of the code. It was a known issue with an expected failure.

**How it showed.** With most disks nearly full and a site lost, the copies of old products filled the disks on which an admitted job counted, and the job failed.

**Cause.** Only the leader knew what admission had promised.

**Fix.** The leader's heartbeat states what the open jobs may need of each site's disk, and a copy leaves that room. Alone, that would let a steady flow of jobs keep a copy out for good. So a site states the size of a copy that waits, and admission leaves room for it. The first version still failed, because a small product is booked by an estimate and may then need more. The cost is that, where the disks cannot hold both, the old product stays at one site until there is room, and a site is not ready meanwhile. This fix kept too much room: see [Jobs for next week stopped the repair of copies](jobs-for-next-week-stopped-the-repair-of-copies.md).

**Test.** `test_repairs_leave_the_room_that_an_admitted_job_needs` and `test_a_copy_that_was_held_back_gets_the_room_before_any_new_job`.
