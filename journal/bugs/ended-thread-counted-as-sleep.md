# A plug-in with short-lived threads was charged twice for its time

**Mechanism.** Imaging. **Harm.** Other broken promise.

**How it showed** (a lead of the stress tests). A plug-in that used 8 s of processor time failed once for its limit of 10 s.

**Found by.** Independent testing of crashes, hangs and overload (model-run).

**Cause.** A thread that ended during a sample raised an error, which left the process counted as asleep and its memory uncounted. That this caused
the one failure is inferred.

**Fix.** Such a thread counts as running.

**Test.** `tests/processes/test_limited.py`.

**Cost.** None.
