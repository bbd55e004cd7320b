# Repairs put off for hours

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed (C14).** After twelve short changes of leader, a job lost its camera. Its leader did not look at it for twelve hours, and
then gave it up, on a healthy fleet.

**Found by.** The fault check, by its rule `carries-on`, in the review at `3e71279`.

**Cause.** Each repair within 20 minutes doubles the wait for the next. One leader cannot make many, since it waits. But each new leader
repairs at once, and the count is in the records.

**Fix.** The wait is at most `max_gap_s`, six minutes.

**Test.** `test_the_wait_for_the_next_repair_is_bounded_however_many_repairs_earlier_leaders_have_made`.

**Cost.** A job whose repairs keep breaking is planned more often than before, once it has had six within 20 minutes.
