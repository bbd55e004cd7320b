# A user's file called `format` was overwritten

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**How it showed.** A first `overfly up` or `overfly host` wrote over a script of that name in its `--data` folder.

**Found by.** A tester of [an earlier fix](an-empty-format-file-stopped-a-host.md), which caused it, on real processes.

**Cause.** That fix took any format file without a number for a lost one.

**Fix.** Where no node has run, only one that is empty or has nothing but zero bytes counts as lost. Any other is refused, as before.

**Test.** `test_a_file_of_the_user_s_that_is_called_format_is_left_as_it_is`.

**Cost.** None.
