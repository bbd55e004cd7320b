# Only one end heard in time of a cancelled crosslink

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** The swarm, seed 53302147.

**How it showed.** A satellite logged a `missed_contact` in a run without faults. Word that the crosslink was cancelled reached it five minutes after the start.

**Cause.** Ground control checked that both ends could be told, then saved the list, and only then looked for the routes. By then the quick route to one end was gone.

**Fix.** The check is made again on the very routes that the word takes. If either is too late, neither end is told.

**Tests.** `test_neither_end_is_told_if_the_way_to_one_closes_while_the_list_is_saved`.

**Cost.** Such a crosslink saves no energy, and plans still keep off it.
