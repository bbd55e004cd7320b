# The check accepted the loss of what was never booked

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K89 and K90, and a second review of the fixes to the check.

**How it showed.** 1 MB took the room of a job in an empty store, and the gap between two passes was a denied pass. A plan that had been replaced could lose a pass or an orbit,
a pass could be denied once it was over, and fewer terminals took away a contact that took place. A healthy node could retire with data if an event called it given up.

**Cause.** A `booked` event had only a span for each node.

**Fix.** It also has the plan's `passes` and its `room_mb`. A store must be too small for what it holds and what plans are still to put there. That sum is an upper bound, since it leaves out when each plan needs its room.
Only a plan that was in force can lose anything. A node that is given up must have had a fault just then.

**Cost.** `booked` events are larger. Earlier releases' records lack these fields, so their `pass_denied` and most of their `room_taken` excuse nothing.

**Tests.** `tests/audit/test_false_excuses.py`, `test_denials.py` and `test_orbit_changes.py`.
