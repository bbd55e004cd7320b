# A download from a slow object store starved itself

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**How it showed.** A product took 25 s on the store's link. `overfly download` still lacked it after 200 s, when the link had carried it eight times.

**Found by.** Independent testing of the fixes for data (model-run).

**Cause.** The client gives a try up and asks again. Each try began a read of its own, which went on after its caller had left, and slowed the next.

**Fix.** A site reads an object only once at a time, and all who want it share that read. Each site that the client asks still makes one.

**Test.** `test_the_tries_of_a_slow_download_share_one_read` in `tests/simulation/test_object_store.py`.
