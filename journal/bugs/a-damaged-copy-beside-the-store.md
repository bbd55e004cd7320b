# A damaged copy kept a site unready although the store had the product

**Mechanism.** The object store and expiry. **Harm.** Security hole, crash or hang.

**How it showed.** One flipped bit left a site at 503, reading the product from the store every second (storage 6).

**Found by.** Independent testing of storage (model-run).

**Cause.** The store's copy counted only at a site that had none of its own.

**Fix.** A site that cannot get a good copy from the others asks the store, and then drops whatever it has. Since the sites are asked first, a store that hangs delays no copy between them.

**Test.** `test_a_damaged_copy_gives_way_to_the_one_in_the_store`.

**Cost.** A site with a new disk asks the other sites for each product before it asks the store.
