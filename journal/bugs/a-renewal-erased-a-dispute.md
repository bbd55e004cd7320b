# A renewal of the mark erased a dispute

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** A dispute that was written between a site's reading of the mark and its renewal vanished, and that fleet went on to delete.

**Found by.** A review of the code (model-run).

**Cause.** The mark and the dispute were one object, and a put is unconditional.

**Fix.** A dispute is an object of its own, named after the series of marks that it stops. Deleting the mark begins a new series, so the operator's step is the same.

**Test.** `test_a_renewal_that_was_under_way_erases_no_dispute`.
