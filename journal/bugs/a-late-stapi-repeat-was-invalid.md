# A late repeat of a STAPI order was called invalid

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the clients (model-run). A delivered order that was sent again after its dates got 422.

**Cause.** The repeat was compared with the record before its `start` had been set as a submission sets it, so the two never matched. Within the dates, ground control's own comparison hid that.

**Fix.** The job has its final `start` from the outset. An order whose steps have expired is compared by its fingerprint too.

**Test.** `test_an_order_that_is_sent_again_after_its_dates_is_a_repeat`.

**Cost.** None.
