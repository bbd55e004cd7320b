# A replaced site never got its share over a modest link to the object store

**Mechanism.** The object store and expiry. **Harm.** Security hole, crash or hang.

**How it showed.** With 30 products in the store and 5 s of the link for each, a replaced site had none after five minutes, though the link had carried more than the whole store.

**Found by.** Independent testing of the operator's tools (model-run).

**Cause.** The site read 16 products at once, and each read was given up after 60 s however well it flowed. So all 16 were cut off, and began again.

**Fix.** A read is given up after 10 s of silence, or an hour in all. An upload gets time for its size, at about 1 Mbit/s. So a store that hangs now holds a large upload for longer.

**Test.** `test_a_slow_read_that_keeps_flowing_is_not_given_up` in `tests/runtime/node/test_slow_stores.py`.
