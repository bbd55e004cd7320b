# An accent in a comment hid the object store's keys

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** A keys file in cp1252 was refused as if it had no keys.

**Cause.** A byte that was no UTF-8 failed the whole file, even in a comment.

**Fix.** Such bytes are replaced. The keys themselves must still be ASCII.

**Test.** `tests/runtime/test_keys_file.py`.

**Cost.** None.
