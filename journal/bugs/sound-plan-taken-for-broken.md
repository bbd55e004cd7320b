# A sound plan taken for broken

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed (B17).** In a fleet with `[ground]`, a new leader logged `plan_broken`, about nobody, for a job that had not begun.

**Found by.** The review at `3e71279`.

**Cause.** The product was to land at one of its two sites, and go on from there to the other. The planner knows that a station keeps
what it passes on (`Transfer.arrivals_s`), but `JobEstimate._follow_transfer` counted only the end of the route.

**Fix.** The estimate uses `arrivals_s` too.

**Test.** `test_a_new_leader_leaves_a_plan_alone_whose_product_lands_at_one_of_its_two_sites`.

**Cost.** None.
