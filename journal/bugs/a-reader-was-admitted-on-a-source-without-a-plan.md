# A reader was admitted on a source that had no plan

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** A review of the design (model-run).

**How it showed.** A source was 53 minutes overdue. A reader with a deadline of 15 minutes was admitted, planned 23 times, and failed.

**Cause.** The sequencer passed on the source's last expected time, and the planner guessed five more minutes.

**Fix.** A controller says when its plan is broken. Until it has another, and while it is overdue, new readers are refused with a time to come back. Admitted readers without captures wait, and make no guesses.

**Tests.** `test_no_reader_is_admitted_on_a_source_without_a_plan` and `test_a_reader_is_admitted_once_its_source_has_a_new_plan`.

**Cost.** Each repair costs two more small messages to the sequencer.
