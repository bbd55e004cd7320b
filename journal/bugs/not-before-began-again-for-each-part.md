# An order's `--not-before` began again for each part that had waited

**Found by.** Independent testing of the clients (model-run), at `36f8c558`.

**How it showed.** A part that had waited for a quota failed because its window was "over", with 110 minutes left. With `--now`, it was given up at its start, and not at its deadline (P16.6, P5.7).

**Cause.** Each try sent the order's `not_before_s` unchanged, and the time for which a part may wait left it out.

**Fix.** Both count from when the order was placed. A try sends what is left of the delay.

**Test.** `test_a_part_that_has_waited_keeps_the_start_of_its_order`.

**Cost.** One more reading of the clock for each try.
