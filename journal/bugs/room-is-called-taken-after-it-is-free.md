# Room is called taken after it is free again (open)

**Mechanism.** Blame. **Harm.** Other broken promise.

**Found by** the swarm, in seed 49300740.

**How it showed.** `room_taken` named a job 25 s after the other job's data had left the store, and minutes before the room was needed.

**Cause.** The event is wrong, and the check is right. Ground control acts ahead of the need, on the store's last report.

**Fix.** None. The ground never knows a store's present state, so to wait for one more report only moves the race. To believe the store's last report [excused too much](the-check-missed-true-causes.md). A repair with no event would leave the job unnamed if the data stays, which the contract forbids.

**Test.** `tests/known_issues/test_stale_room.py`.

**Cost.** A job is repaired without need.
