# Joining a team hid one's earlier products

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** A member's earlier order was listed as delivered, but its product answered 403, no search found it, and her earlier webhook answered 404.

**Cause.** [An earlier fix](joining-a-team-stranded-an-order.md) gave members their earlier orders, by a rule of the desk's own.

**Fix.** `Principal.owners` has both names. Jobs, products, lists, changes, searches, orders and webhooks all go by it. Team mates gain nothing, and the report on latency stays the team's.

**Tests.** `test_whoever_joins_a_team_keeps_their_earlier_jobs_and_no_mate_gains_them`, `test_whoever_joins_a_team_can_remove_their_own_webhook_and_no_mate_can` and `test_a_member_of_a_team_hears_of_its_jobs_and_of_their_own_earlier_ones`.

**Cost.** If a member and their team each have a webhook of one name, removing it removed both, which is [mended](removing-a-webhook-took-the-teams.md).
