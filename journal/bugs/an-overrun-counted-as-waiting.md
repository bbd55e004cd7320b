# `explain` counts the overrun of a plug-in as waiting

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** A step began at once and ran for two minutes, and most of that counted as waiting for a processor.

**Found by.** Independent testing of products (model-run).

**Cause.** A node reports only the end of a step. `time_spent.py` puts its start at that end less its planned length.

**Fix.** None yet. A node would have to report the start too.

**Test.** `known_issues/test_slow_plug_in.py`, as an expected failure.
