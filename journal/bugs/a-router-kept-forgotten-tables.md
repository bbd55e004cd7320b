# Satellites crashed after an accepted loss that forgot nodes which had joined

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed.** Half of the satellites ended with an `IndexError` in the route search (operator 5).

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** Every search table claimed to be of the first version. So when the fleet went back to that version, a router kept the table of the larger roster.

**Fix.** A search table has the digest of the versions that it was made for.

**Test.** `test_a_router_drops_the_tables_of_versions_that_were_forgotten`.

**Cost.** None.
