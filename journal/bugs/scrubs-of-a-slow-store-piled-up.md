# Scrubs of a slow store piled up

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**Found by.** Independent testing of the path of the data (model-run), reading the code.

**How it showed.** A store that took over 480 s to read had ever more scrubs under way.

**Cause.** Each scrub began on a timer, whether or not the last had ended.

**Fix.** None begins while one is under way.

**Test.** `test_a_scrub_does_not_begin_before_the_last_has_ended`.
