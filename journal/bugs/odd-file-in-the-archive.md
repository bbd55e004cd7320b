# An oddly named file in the archive of logs ended the launcher

**Mechanism.** Disks and job records. **Harm.** Lost data.

**How it showed.** A copy of a rotated log, left beside it as `NAME@TIME-copy.gz`, ended `overfly up` with a traceback within a minute, and at each later start.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The rotation read whatever followed an `@` as a number.

**Fix.** Only `NAME@DIGITS` and `NAME@DIGITS.gz` belong to the archive. Any other file there is not read, packed or deleted by the rotation or by `merge`.

**Test.** `test_a_file_of_the_operator_s_in_the_archive_is_left_alone`.

**Cost.** Such files do not count toward `--keep-mb`.
