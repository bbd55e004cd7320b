# An order's `--not-before` began again for each part that had waited

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients (model-run), at `36f8c558`.

**How it showed.** A part that had waited for a quota failed because its window was "over", with 110 minutes left. With `--now`, it was given up at its start, and not at its deadline (P16.6, P5.7).

**Cause.** Each try sent the order's `not_before_s` unchanged, and the time for which a part may wait left it out.

**Fix.** Both count from when the order was placed. A try sends what is left of the delay. At first a standing order's first period counted it from its opening, which may lie before the order. Independent testing of the fix (model-run) found that.

**Tests.** `test_the_delay_of_a_period_that_had_begun_counts_from_when_it_was_ordered` and `test_a_part_that_has_waited_keeps_the_start_of_its_order`.

**Cost.** One more reading of the clock for each try.
