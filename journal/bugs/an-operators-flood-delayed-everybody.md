# A flood with an operator's token delayed every other client

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**Found by.** A review of the code (model-run). A flood on real processes then showed it.

**How it showed.** With 2,000 connections of one operator at a site, an analyst's call there took up to 5.5 s.

**Cause.** An operator has no pace. All its requests stood in the one queue of the site's socket, from which the site takes one in each turn of its loop.

**Fix.** Only eight requests of one token may be queued for an event loop at a time, in the API process and on the way to the site. The rest wait in the
token's own queue. The site says when it has read a request, so one that then waits for a planner or a product holds up no other.

**A failed attempt.** The same limit inside the site changed nothing, since the queue was in front of it.

**Measured.** The analyst's longest call during a flood of 6 s, in one run each. The flood and the fleet shared three busy cores.

| flood | before, s | after, s |
|---|--:|--:|
| metrics | 5.5 | 0.4 |
| overviews | 1.9 | 0.5 |
| statuses | 1.9 | 0.8 |
| lists | 1.4 | 0.2 |

**Tests.** `tests/api/test_fair_starts.py`.

**Cost.** One more message for each relayed request. The floods got a fifth to two fifths fewer answers. A flood still uses the host's processors.
