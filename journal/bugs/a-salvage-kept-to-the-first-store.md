# A salvage kept to the store of the first fleet file

**Mechanism.** Changes of the fleet. **Harm.** Lost data.

**Found by** independent testing of changes to a running fleet (model-run), by reading.

**How it showed.** After a store had grown, pieces that could be read again were left waiting, though there was room.

**Cause.** The disk was opened with the size in the first version.

**Fix.** It is opened with the size that the store has when its node starts.

**Tests.** `tests/runtime/node/test_store_size.py`.

**Cost.** None.
