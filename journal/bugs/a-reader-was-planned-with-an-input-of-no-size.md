# A reader was planned with an input of no size

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by.** A review of the design (model-run).

**How it showed.** With one slow read of the records, a reader got a `slow_step` without any fault, or was told that its source was no job of its owner's.

**Cause.** The source was delivered and closed during the read, and its record from before was used with its entry from after.

**Fix.** A source that ends during a read is read too, and its entry is taken at the same moment as its record.

**Tests.** `test_a_source_that_ends_while_its_reader_waits_for_a_read_has_its_size`.
