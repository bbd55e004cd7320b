# A store shrank under its jobs

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of changes to a running fleet (model-run), as orbit 3 and 9, and a review, as K58.

**How it showed.** A smaller store took booked room and named no job. After a change of leader it could shrink below its data. Older bookings then counted for too little.

**Cause.** The leader asked only what satellites had reported in its term, and reservations were shares of a store of unknown size.

**Fix.** The change is refused if the ledger's bookings would not fit. Reservations name the size of a store that has changed, and are scaled as they are read.

**Tests.** `test_a_store_may_not_shrink_under_what_a_job_has_booked`, `test_a_new_leader_lets_no_store_shrink_under_its_data` and `test_a_booking_keeps_its_size_when_its_store_changes`.

**Cost.** More such changes are refused under load, and a refusal ends a run with `--changes`. Spare copies are in no ledger, so a new leader still learns of them only by reports.
