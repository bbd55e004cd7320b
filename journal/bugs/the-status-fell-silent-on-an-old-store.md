# After a restart, the status did not name an old store that still had products

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** A fleet was restarted while it copied its products to a new store. `overfly status` no longer named the old one, which is the manual's sign that it may go. It had the only copy of 321 products of 400.

**Found by.** Independent testing of the third fixes of stores (model-run).

**Cause.** The line was a trouble that a site raised at the end of a pass over its products. So it was missing for the whole first pass after a start, and any other trouble with a store hid it.

**Fix.** The line follows from the filled stores alone, and stands beside any trouble. Each site keeps those stores on its disk, so it names them before it can read the records.

**Test.** `test_the_status_names_the_old_store_from_the_start_and_beside_any_other_trouble`.
