# A change of stores left products behind

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** Products that were delivered between the copying of the objects and the restart of the hosts were called lost, and nothing named the old store, which had them.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** Only the fleet file said which store had the products, and a receipt for another store was disregarded.

**Fix.** The records name every store that has products. The sites read from all of them, copy what the new one lacks, and say when the old one may go: see [the design](../a-bin-and-known-stores.md).

**Test.** `test_a_change_of_stores_leaves_nothing_behind`, and the other tests of `test_change_of_stores.py`.
