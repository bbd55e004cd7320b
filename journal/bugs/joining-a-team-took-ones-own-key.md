# After joining a team, one's own key counted as taken

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** A member sent a job again that she had submitted before she joined. It got 409 and "choose another key", so she would order it twice.

**Cause.** A site told the leader that her name was the team's, so that the team had one quota. [The rule on what is one's own](joining-a-team-hid-earlier-products.md) needs both names.

**Fix.** The leader gets the caller as she is, and counts quotas, turns and tries by `Principal.owner`. `Principal.as_owner` is gone.

**Test.** `test_whoever_joins_a_team_keeps_their_earlier_jobs_and_no_mate_gains_them`.

**Cost.** None.
