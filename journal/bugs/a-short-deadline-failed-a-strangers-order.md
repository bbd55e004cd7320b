# A short deadline failed a stranger's order

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** Independent testing of the order desk (model-run).

**How it showed.** Two orders shared cells, and a fault cost those the day's last overflight. The order with a deadline of 30 hours failed 27 hours early.

**Cause.** A cell had the deadline of its first order, and was given up an hour after that. Nothing booked the ground again.

**Fix.** A source is not given up before the latest deadline of its readers, and starts over if its data would expire first. A part whose cell fails all the same is tried again with captures of its own.

**Tests.** `test_a_source_is_not_given_up_while_a_reader_has_time`, `test_an_overdue_source_is_given_up_with_its_last_reader` and `test_a_part_whose_cell_has_failed_gets_its_own_captures_while_it_has_time`.

**Cost.** A job that others read can be under way for longer than four hours past its own deadline. A part can go back to `waiting`, once.
