# The pieces of a part whose cell had failed lost its deadline

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**Found by.** Independent testing of the fixes for readers and clients (model-run), by reading the code.

**How it showed.** A part whose cell has failed waits again, and is cut smaller if it no longer fits the fleet. Only its first piece kept the deadline. The others would have got a whole new one, and could have shared cells again. A test confirmed this.

**Cause.** The other pieces were made as new parts, without `due`.

**Fix.** Every piece takes the `due` of its part.

**Tests.** `test_the_pieces_of_a_part_whose_cell_has_failed_keep_its_deadline`.

**Cost.** None.
