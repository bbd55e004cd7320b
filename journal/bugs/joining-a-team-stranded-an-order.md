# Joining a team stranded a standing order

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** Whoever had joined a team was told that their earlier standing order was somebody else's.

**Cause.** A member reached only what the team owned.

**Fix.** The desk lets an analyst list, read, edit and cancel the orders under their own name too. Those orders still wait, since going on would give a member a second quota.

**Test.** `test_whoever_joins_a_team_can_cancel_their_own_standing_order_and_no_mate_can` in `tests/desk/test_edits.py`.

**Cost.** None.
