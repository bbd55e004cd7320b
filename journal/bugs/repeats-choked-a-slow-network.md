# Repeats of small products choked a slow network, and a job failed

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** Without `[ground]`, with 20 Mbit/s between stations and four products of 15 real MB, each station sent over 450 MB in 3.5 minutes.
Some pieces never crossed, one job failed, and others were hours late.

**Found by.** A tester of the core's promises, on real processes.

**Cause.** Twice a second until a product was delivered, every station pushed all its pieces again, whether a site had them or they were still queued.
Once the queue was full, only the first piece of each round got in.

**Fix.** A piece is pushed once, when it lands. After that a station only offers it, as it does a large product's, and a site fetches what it lacks.
Up to 64 KiB of an output are still pushed again, which saves a round trip for each piece.

**Test.** `test_a_product_that_is_still_on_its_way_is_not_sent_over_and_over`.

**Cost.** After a fault, such a product takes a round trip for each missing piece, behind what that station has offered before.

The first push is still not known to the fetch, so a piece that is queued for long can cross twice. In three more runs of that case, on busy cores, no job failed, but one to three of the four were late,
by up to 93 minutes, and up to 416 MB were sent in all where 120 must cross.
