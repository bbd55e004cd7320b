# An announced outage made a reader late

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** Independent testing of the order desk (model-run), an independent check of the record, and a review of the design.

**How it showed.** An operator announced an outage of a camera, and took nothing down. A job that read the product of that camera's job was three hours late, or failed. A drain did the same.

**Cause.** The source was moved to any plan that met its own deadline.

**Fix.** The sequencer tells each source when its readers need it, and no precaution moves it past that. A reader that follows such a move is not logged as set back. See [the decision](../when-a-source-is-needed.md).

**Tests.** `test_an_announced_outage_makes_no_reader_late`, `test_a_drain_makes_no_reader_late`, `test_a_reader_that_comes_while_its_source_is_being_moved_is_not_made_late` and `tests/swarm/test_announcing.py`.

**Cost.** A source stays on a node that is to be away more often. If that node then really goes, the source is repaired as after any fault.
