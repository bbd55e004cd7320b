# The distance between stations was taken for a fault

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** With round trips of 250 ms at speed 120, a delivery was logged as `delivery_held_up`. With 300 ms, pieces lost their slots on the lines, and their job was repaired. No node had a fault.

**Found by.** Simulations of sites on several continents.

**Cause.** Both waits were fixed wall times, with no allowance for the way there and back.

**Fix.** The leader measures how long the records take to confirm its term, and a delivery may take four such round trips more. That allowance is not given within five minutes of the deadline, so a late job is still named.
A piece keeps its slot on a line until the other end counts as silent.

**Test.** `tests/simulation/test_far_sites.py`.

**Cost.** A line is kept for a dead peer's slot for one wall second more. It had been booked for that piece anyway.
