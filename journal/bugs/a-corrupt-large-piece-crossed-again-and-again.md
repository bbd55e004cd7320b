# A corrupt large piece crossed again and again

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** Independent testing of the path of the data (model-run), reading the code.

**How it showed.** Under `[ground]`, a large piece that had gone bad at a station took line time again and again, and counted as a copy, until the next scrub.

**Cause.** A large piece is sent unchecked, and is checked by its sender only after a refusal. No refusal is signalled over a line.

**Fix.** A station checks a large piece as it reads it for the line, which costs one more CRC.

**Test.** `test_a_piece_that_has_gone_bad_at_a_station_is_given_up_before_it_crosses_a_line`.
