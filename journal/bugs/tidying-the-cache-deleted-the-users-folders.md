# Tidying the cache deleted the user's folders

**Mechanism.** Hosts and input files. **Harm.** Lost data.

**Found by** independent testing against public reports and files (model-run).

**How it showed.** With `NUMBA_CACHE_DIR` set to a folder that had a `kernels` of the user's, each folder in that which was a month old was deleted.

**Cause.** The cache took the name `kernels` for proof that all in it was its own.

**Fix.** It looks only into folders that are named as it names them, deletes only the kinds of file that it writes, and removes a folder only if that leaves it empty.

**Test.** `test_tidying_deletes_only_what_the_cache_has_written` in `tests/compiling/test_compiling.py`.

**Cost.** None.
