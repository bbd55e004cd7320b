# A pause's reason could command a terminal, and two keys had no link

**Mechanism.** The console and reports. **Harm.** Security hole, crash or hang.

**How it showed.** `overfly trail` printed a pause's reason with its escape codes. The console and STAPI's links could not open the jobs `.` and `..`.

**Found by.** The review at `3e71279`.

**Cause.** A reason could be any text. And browsers remove those two path segments even when they are escaped.

**Fix.** A reason must be printable, and the command line escapes one that an earlier version took. The API also takes the two keys after `%7F`,
a character that no key has, and the console and STAPI's links use that.

**Tests.** `test_a_reason_cannot_command_a_terminal`, `test_the_keys_that_browsers_tidy_away_have_an_address`.

**Cost.** A reason of several lines gets 422. The STAPI ids of those two orders have changed.
