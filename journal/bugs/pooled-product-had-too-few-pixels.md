# A pooled product of a run had too few pixels

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed.** With `--pool`, a small order's product had fewer than 4,096 pixels.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** Only the desk kept small orders from cells. And the least number of pixels held for the cells' whole box, before that was cut to the order.

**Fix.** The pool itself has the rule. A merge has the least number of pixels on the ordered ground, so an order of a whole tile can share at any `byte_scale`.

**Test.** `test_an_order_in_a_crowd_has_as_many_pixels_as_one_alone`.

**Cost.** In a run, an order of less than a tile shares only if `byte_scale` leaves it enough pixels.
