# A large move was timed by a pass in an announced outage

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by** independent testing of changes to a running fleet (model-run).

**How it showed.** A satellite without crosslinks was moved at the end of a pass whose station was down as announced. It never heard, and was out of reach.

**Cause.** The search for a pass avoided only the stations that were out at that moment.

**Fix.** It passes over any pass in an announced outage of the station or of the satellite. So a move is also put off by an outage that is announced after it.

**Tests.** `test_a_large_move_is_not_timed_by_a_pass_in_an_announced_outage`.

**Cost.** Such a move begins later. An outage that nobody has announced can still strand the satellite.

**What remains.** Passes are sought only a day ahead. During an outage that lasts longer, the move begins at once. See `tests/known_issues/test_moves.py`.
