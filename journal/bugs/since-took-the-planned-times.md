# `--since KEY` marked again what a late capture or a shared tile had shown

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** A change between the planned and the true time of a capture, or between two tiles under one new tile, was marked twice. The order was refused if those tiles were over a day apart, or if only the record of KEY had been restored.

**Found by.** Independent testing of the clients (model-run).

**Cause.** Only the planned times outlasted a product, and a capture had one baseline.

**Fix.** [The delivery lists the captures](../captures-with-the-delivery.md), and a capture takes along the boxes under it.

**Test.** `test_a_late_capture_is_looked_back_to_at_the_time_that_it_was_taken`, `test_tiles_that_straddle_the_earlier_ones_mark_only_where_that_product_had_forest` and `test_a_change_since_a_product_of_which_only_the_record_is_left_has_its_time`.
