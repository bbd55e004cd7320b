# A restore expired new products by an earlier era's horizon

**Mechanism.** Backup and restore. **Harm.** Lost data.

**How it showed.** A second restore, with the disks of the lost fleet and of the first restored one, answered 410 for products that no policy had covered (operator 3).

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** The horizons of all eras were merged, although the mission clock had gone back between them.

**Fix.** A horizon covers only jobs of its own era and earlier ones. The restored fleet gets the latest horizon that spares all the others, and what has expired beyond that gets a tombstone.

**Test.** `test_an_earlier_eras_horizon_expires_its_own_products_and_no_later_one`.

**Cost.** After such a restore, some expired jobs are in the lists again, without their products.
