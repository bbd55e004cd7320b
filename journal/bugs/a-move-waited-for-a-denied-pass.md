# A large move waited for a pass that was denied

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 8.

**How it showed.** A satellite without crosslinks was moved at the end of a denied pass, and had not heard six hours later.

**Cause.** Neither the choice of the move's start nor the route for word of it looked at denials.

**Fix.** Both pass over denied passes. The move also passes over a pass that the satellite has yet to hear of.

**Tests.** `test_a_large_move_waits_for_a_pass_that_takes_place`.

**Cost.** Such a move begins later.

**Still open.** A move does not wait for over a day, and is not put off by a denial that comes after it. The satellite may then be [out of reach](an-erased-satellite-is-out-of-reach.md).
