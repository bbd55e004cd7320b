# A test of Ctrl-C failed in a background shell

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** `test_after_ctrl_c_the_same_command_does_only_the_runs_that_are_missing` failed whenever the tests were started with `&` by a shell without job control.

**Found by.** The review at `3e71279`, running the test suite.

**Cause.** Such a shell ignores SIGINT, and its children inherit that. The study then rightly ran to its end. The test was wrong, and the command was not.

**Fix.** The test starts the study with SIGINT at its default, as a terminal does. Its assertions are the same.

**Test.** The same one, under `sh -c "trap '' INT; pytest tests/studies/test_study.py -k ctrl_c"`.

**Cost.** None.
