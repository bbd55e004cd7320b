# Nothing noticed that the object store had lost a product

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** With an emptied bucket the sites raised no `product_lost` (K2, K103). The check of a record also took any `uploaded` event as leave to release every copy (K93).

**Found by.** A review of the code (model-run).

**Cause.** A site trusted its note of an upload for ever, and its sweep read only its disk.

**Fix.** Each product's first site asks for its objects' tags in every sweep, reads those that have changed, and reads the next 250 MB in any case. A product that fails is doubted, and the scrubber mends or reports it. `uploaded` now has the checksum, which the check holds against the delivery, and the swarm looks into the store at each such event.

**Options that were dropped.** Reading the whole store every two hours would cost twelve times its size in traffic each day, which most stores charge for.

**Test.** `test_a_loss_is_reported_though_nobody_asks_and_ends_when_the_object_is_back`.

**Cost.** One small call for each object every two hours, and about 3 GB of reads a day for each site. In a large store, damage that leaves the tag unchanged is found only at its turn or at a download. After the upgrade each site reads its share once before it is ready.
