# A running copy won the new mark, and deleted the original's product

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** An operator deleted `mark.json` while a trial copy still ran. The copy wrote the new mark, and 20 s later deleted an object that the running original needed.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** A rival was known only by a higher count. The original had run for longer, so it took the copy's mark for an old one of its own. And a deletion was final.

**Fix.** The records keep the digests of the marks that the store may have, and any other mark is disputed at once. A deletion waits in a bin for a week, and any fleet that still has the product takes it out: see [the design](../a-bin-and-known-stores.md).

**Test.** `test_a_new_mark_of_a_younger_copy_is_disputed_at_once`, and `test_an_original_takes_its_product_out_of_the_bin_even_if_no_mark_is_ever_disputed`.
