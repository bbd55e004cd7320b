# A failed contact counted against a piece's earlier hops

**Mechanism.** Blame. **Harm.** Wrong answer.

**Found by** the swarm, in seed 102000009.

**How it showed.** `plan_broken` named only the healthy ends of a slow contact.

**Cause.** A piece was too late for that contact, and its detour then met one that failed. A detour lists every node that the piece has had to avoid,
and ground control took them all to have failed. That turned the [suspects](late-pieces-blamed-their-routes.md) of the first break into culprits.

**Fix.** A detour counts only against the two ends of its last contact. An earlier failure is reported by the node that met it.

**Tests.** `test_a_failed_contact_says_nothing_against_one_that_the_piece_had_only_been_late_for` and `test_a_broken_plan_names_some_node_that_has_had_a_fault`.

**Cost.** If the report of an earlier failure is lost, a later detour no longer proves it.
