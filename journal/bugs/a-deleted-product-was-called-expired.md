# The changes called a deleted product expired

**Mechanism.** The object store and expiry. **Harm.** Wrong answer.

**Found by.** Independent testing of the core (model-run).

**How it showed.** From an old cursor, a job was shown as `expired` and then as `deleted`.

**Cause.** The horizon was applied to the record from before the tombstone.

**Fix.** It is not applied to a product that has a tombstone.

**Tests.** `test_the_changes_never_call_a_deleted_product_expired`.

**Cost.** One lookup in the archive for each expired product among the changes.
