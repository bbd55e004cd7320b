# The pool of a run forgot an order's first try

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by.** The swarm.

**How it showed.** An order was 11 minutes late before any failure named it.

**Cause.** Two clients sent it. The pool forgot its first try when one of them was refused, and the other's next try counted as new.

**Fix.** The pool keeps the first try of a refused order for as long as the leader does.

**Tests.** `test_an_order_that_is_sent_again_after_a_refusal_has_waited_since_its_first_try` and `test_an_order_that_two_clients_send_keeps_every_promise`.
