# A later orbit kept a move from being put off

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** A satellite without crosslinks had a large move ahead, and a small update fixed for 20 hours later. Its pass was denied, but the move was not put off, and the satellite was out of reach.

**Cause.** Any later orbit with a fixed time forbade the postponement, however far off it was.

**Fix.** Only one that begins by the move's new start does so.

**Tests.** `test_a_move_is_put_off_though_a_much_later_orbit_has_a_fixed_time` in `tests/simulation/test_large_moves.py`.

**Cost.** None.
