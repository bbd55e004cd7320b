# Two seeds broke the bound on repairs

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** the swarm, as K84.

**How it showed.** In seed 45710135 one job had ten new plans for two faults. In 60710227 one had nine repairs, with variation as the only fault.
Both fail at `7e066b6b`. Both pass at `e407195d`, at `b34e4619` and today.

**Cause.** It is that of [a sound plan taken for broken](sound-plan-taken-for-broken.md). The product was to pass through a station, and the estimate forgot that the station keeps it.
So one of the product's two sites seemed never to get it. A repair booked such a route again, and the next review called that plan broken too.

**Why the seeds began to pass.** Since `e407195d`, a missing way to a site calls for no repair until the product has landed. That only hid the cause, and the estimate still misjudged these jobs' plans.

**Fix.** `7fbf18b5` mended the estimate. Its three lines alone make both seeds pass at `7e066b6b`, where 60710227 then has no repair at all.
Today no estimate in either seed lacks a way to a site for a product that will land.

**Tests.** `test_a_new_leader_leaves_a_plan_alone_whose_product_lands_at_one_of_its_two_sites` fails without those lines.
`test_a_second_site_that_is_back_before_the_product_lands_causes_no_repair` is new, and fails without the rule of `e407195d`, which came with no test.

**Cost.** None.
