# A request that came twice took a second turn on a line

**Mechanism.** Products on the ground. **Harm.** Wrong answer.

**Found by.** CI, in seed 40000003 of the swarm, whose only noise repeats messages. Seed 45307554 had the same cause.

**How it showed.** With no fault, a product came 40 s after its plan, and `delivery_held_up` named its job (P5.5).

**Cause.** A station granted a repeated request for a turn again. The line then stood idle for that turn, and a later piece lost its slot.

**Fix.** A request that comes again gets the same answer.

**Test.** `test_a_request_for_a_turn_that_comes_twice_takes_the_line_once`.

**Cost.** None.
