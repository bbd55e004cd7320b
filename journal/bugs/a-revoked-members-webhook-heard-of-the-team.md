# A revoked member's webhook heard of the team's jobs

**Mechanism.** Orders and the catalogue. **Harm.** Security hole, crash or hang.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** After a member's token was revoked, their URL was still told of each job and order of the team.

**Cause.** A webhook knew only its owner, and the team still had tokens.

**Fix.** A webhook notes who put it, and waits while that name has no token in the team. Another member takes it over by putting it again. A webhook of an earlier release names nobody until it is put again.

**Test.** `test_a_teams_webhook_is_silent_once_the_member_who_put_it_is_revoked` in `tests/desk/test_edits.py`.

**Cost.** A webhook has one more stored field. A team's own service waits too when the member who put it leaves, and the list of webhooks says why.
