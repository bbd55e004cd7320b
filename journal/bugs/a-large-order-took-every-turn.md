# A large order cost its owner a period

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

While the 450 parts of one order were being admitted, its owner placed an hourly standing order. The first period closed without a single try,
and its reason blamed an outage that had not happened.

**Cause.** An owner's orders took turns, but a turn was a pass over all of an order's parts. At speed 120 that outlasted an hour of mission time.

**Fix.** Each order has its own errand, and a turn is one part. A fair lock for each owner and priority replaces the count of turns, so an owner
still has one submission of each priority in flight. The clerk now holds the areas of all due orders at once, and not one for each owner.
