# A delivery waited because its site was blamed for another job

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed** (B20). Seed 47400893 logged `delivery_held_up` though no fault had struck. The product had been at both sites for 51 s.

**Found by.** The swarm, seed 47400893, in the review at `3e71279`.

**Cause.** One site had confirmed the product, and was then named in another job's `plan_broken`. Its word no longer counted, and it was asked again
only after half a second of wall time.

**Fix.** If only a doubt holds a delivery up, the stations are asked again at once, and once for each doubted report. The seed passes at `3e71279` with this change.

**Test.** `test_a_site_whose_confirmation_is_in_doubt_is_asked_again_at_once_and_only_once`.

At first each such request also booked the job another turn to ask, so that after a change of leader a backlog's turns ran far into the
future. `test_a_backlog_of_products_is_forwarded_and_confirmed_a_few_jobs_at_a_time` showed it.

It also fed itself, and is now bounded: see [its own page](doubts-bred-requests.md).

**Cost.** One more message to each site that has the product.
