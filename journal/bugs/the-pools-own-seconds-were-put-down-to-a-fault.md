# The pool's own seconds were put down to a fault

**Mechanism.** Blame. **Harm.** Other broken promise.

**Found by** the swarm, once it had keys.

**How it showed.** In seed 200000000040000014 an order got `admission_held_up`, though all of its tries were answered. Its plan had 261 s to spare.

**Cause.** The pool took 31 s over the order, and stated that as its wait. A site had woken two minutes before, so the wait was put down to that. Any wait was logged if it left less than five minutes.

**Fix.** No other delay of up to 40 s is logged, since a first plan's margin covers it. Such a wait is now logged only if it cuts into that margin.

**What is left.** Ground control still cannot tell the pool's time from a try that was lost. A longer wait there, soon after a site's fault, is put down to that fault.

**Test.** That seed, in `test_orders_that_share_by_the_default_policy_keep_every_promise_under_faults`.
