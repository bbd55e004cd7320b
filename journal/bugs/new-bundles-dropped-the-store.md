# New bundles dropped the object store

**Mechanism.** Hosts and input files. **Harm.** Lost data.

**How it showed.** A store had been added to the hosts' fleet files. After `overfly cluster update` no bundle had it, the sites started, and every product was called lost. `overfly restore --bundles` issued bundles in the same way.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** Bundles were made from the operator's own file, and the hosts' files were deleted unread. A site started without a store, though its disk had receipts for one.

**Fix.** Each bundle keeps its fleet file as issued, and new bundles are refused while they would undo an edit or drop the store. A start without the table is refused if a receipt or the records say that a store has products.

**Test.** `tests/runtime/cluster/test_edits.py`.
