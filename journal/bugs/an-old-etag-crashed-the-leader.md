# An old ETag crashed each leader in turn

**Mechanism.** Retries and the API. **Harm.** Security hole, crash or hang.

**Found by** independent testing of ground control (model-run), as core 1.

**How it showed.** New orbits with an outdated `If-Match` crashed the leader, and the client's retries crashed eight more.

**Cause.** One case of `Admin.answer` lay outside the handler for `Outdated`.

**Fix.** All of an operator's requests share one mapping of errors to answers.

**Tests.** `test_orbits_for_an_outdated_version_are_refused_and_the_leader_goes_on`.

**Cost.** None.
