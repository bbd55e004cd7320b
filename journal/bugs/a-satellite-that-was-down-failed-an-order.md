# A satellite that was down for minutes failed an order

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** The only satellite with a steep enough view was down for 20 minutes, 11 hours before its overflight. The part failed for good, since "too few satellites pass over its targets".

**Cause.** The planner left out the nodes that were down, and then took what was missing for a fault of the job itself.

**Fix.** Before a refusal counts as final, the planner tries once with those nodes. If that gives a plan, the refusal names them and `may_pass`.
Taking any node that is down for a cause would have kept every hopeless order waiting for days, since a large fleet always has some.

**Tests.** `test_a_refusal_says_if_the_only_satellite_with_the_view_is_down`.

**Cost.** One more search for such a refusal, while any node is away.

**A second fix.** Independent testing of the first (model-run) showed that the part still failed if that satellite's camera was booked as well. A second refusal that may pass now takes the place of the first.
