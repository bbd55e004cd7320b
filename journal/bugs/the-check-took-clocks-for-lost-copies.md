# The check took a difference of clocks for lost copies

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**How it showed.** On twelve machines whose clocks were well within the manual's two seconds, `overfly check` reported 1,493 violations of promise 2. They went away once the clocks' offsets were taken out.

**Found by.** Independent testing on many machines (model-run).

**Cause.** A fast clock multiplies the offset, so a tenth of a second is four mission seconds at speed 40. A piece then seems to be released before its next holder has stored it. Only stations compared their clocks, and logged nothing.

**Fix.** The first bundle of each contact between hosts shows by how much its sender is ahead, at least. A node logs `clock_ahead` for each new greatest lead over a second. The rules on holders allow for the greatest lead of the run, up to the time to store a piece. If a record with a lead over two seconds breaks any rule, the verdict names that clock.
We chose not to shift the events' times, since each node keeps to its contacts and captures by its own clock. The clients' machine is not measured.

**Test.** `test_a_clock_that_is_ahead_is_not_reported_as_a_lost_copy` in `tests/audit/test_clocks.py`. Its record now has the measurement, which the expected failure's lacked. Without one, the check still cannot tell a clock from a lost copy, and reports the copy.
