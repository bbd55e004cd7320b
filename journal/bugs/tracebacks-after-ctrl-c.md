# Ctrl-C of a busy run printed tracebacks

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**How it showed.** `overfly run` was interrupted while its analysts waited for answers. After "interrupted" it printed a traceback for
many of them: "coroutine already executing".

**Found by.** Not recorded; it was found while other bugs were being fixed.

**Cause.** A coroutine that waits for a future which nobody will settle is left to the garbage collector. If that closed the innermost
coroutine first, the future was freed, and with it the outer coroutine, which tried to close the inner one a second time.

**Fix.** A future that is waited for holds itself until it is settled, so only the collector frees it.

**Test.** `tests/model/test_future.py`.

**Cost.** None.
