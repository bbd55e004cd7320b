# `kept` was logged without a start, and the check counted an unreadable copy

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** A part of a product that was read wrongly, and then rightly, was logged as `released` and then as `kept`. The contract has the first only before
a deletion, and the second only after `started`. And the check ignored `set_aside`, so it could not see that an unreadable piece got no new second copy.

**Found by.** A tester of [an earlier fix](deleted-on-a-bad-read.md), on real processes and by reading.

**Cause.** The check knew only `released` as the end of a copy. So products kept that event, though nothing was deleted, and pieces dropped out of its sight.

**Fix.** Both are logged as `set_aside` and `read_again`. The check treats the first as a release of a corrupt copy, which only a fault excuses, but counts the room
until the piece really goes. It also refuses a `kept` or a `read_again` that brings a released copy back without a start.

**Test.** `test_reads_that_give_wrong_bytes_for_a_while_lose_no_product`, `test_a_copy_that_is_set_aside_is_no_holder_until_it_is_read_again` and
`test_a_copy_that_was_released_does_not_come_back_without_a_start`. A test that waited for a product's `released` now waits for `set_aside`.

**Cost.** A reader that knows only the contract's events sees a corrupt part as held until it is stored again. The `failure` of kind `corrupt` is logged as before.
