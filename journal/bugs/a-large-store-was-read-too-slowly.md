# A large object store was read too slowly to find damage

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** Damage that leaves an object's tag unchanged is found only by reading. Each site read 3 GB a day, so three sites needed over a year for 4 TB.

**Found by.** A review of the code (model-run).

**Cause.** A sweep read a fixed amount, whatever the store's size.

**Fix.** A sweep reads as many products as it takes to go through all of them in 30 days. That costs the store's size in traffic each month.

**Test.** `test_a_store_of_any_size_is_read_whole_in_a_fixed_time`.
