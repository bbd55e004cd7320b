# A new first token broke every analyst's cursor

**Mechanism.** Security. **Harm.** Wrong answer.

**How it showed.** After the guide's steps for a leaked bundle, an analyst's token still worked, but their cursor got 422.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The cursors' key comes from the first token. [An earlier fix](analyst-s-cursor-was-refused.md) allowed for another key only in a restored fleet.

**Fix.** A cursor's nonce begins with a mark of its key. One from another key stands for the start of the stream in any fleet, and another analyst's still gets 422.

**Test.** `test_a_cursor_from_before_a_new_first_token_stands_for_the_start_and_another_analyst_s_is_refused`.

**Cost.** A nonce has 72 random bits, and not 96. Cursors from before the change are read as they were.
