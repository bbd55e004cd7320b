# A download that ended early kept its part

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**Found by** independent testing of the path of the data (model-run).

**How it showed.** Fifty downloads that were broken off took an API process from 170 to 844 MB. Opening links with `HEAD` did the same.

**Cause.** Starlette sends a stream in a task group. An early end left its frames, and the part that they held, in a cycle of references, and a node's garbage collector runs seldom.

**Fix.** A stream is sent in the request's own task, and is cancelled there when its client leaves. No cycle is left, so the part is freed at once. Streams of changes are sent likewise.

**Test.** `test_a_download_that_ends_early_frees_its_part_without_the_garbage_collector` in `tests/api/test_downloads.py`.

**Cost.** None.
