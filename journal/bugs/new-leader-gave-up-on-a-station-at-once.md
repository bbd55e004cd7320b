# A new leader gave up on a sound station at once

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**How it showed.** A new leader that heard of an overdue product at a plain station took that station for stranded, or unable to read, straight away. That cost a needless repair.

**Found by.** A tester of [an earlier fix](product-stranded-at-its-station.md), reading the code. The simulator showed it.

**Cause.** If confirmations were asked for again before the product's collection had begun, its wait had no start, and counted as endless.

**Fix.** The wait starts when the product is first pursued.

**Test.** `test_a_new_leader_gives_up_on_no_station_as_soon_as_it_hears_of_an_overdue_product`.

**Cost.** None.
