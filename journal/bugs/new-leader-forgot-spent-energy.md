# A new leader booked energy that an ended job had spent

**Mechanism.** Leaders and shards. **Harm.** Other broken promise.

**How it showed** (B10). A job drained a battery and was delivered, and the leader rebooted. The next took the battery to be full, and
admitted a job that its satellite could not run in time.

**Found by.** The review at `3e71279`.

**Cause.** Only the leader's memory had what ended or replaced plans had spent. A new leader also followed the last four hours before its
ledger had any plan in it, and forgot where cameras had just pointed.

**Fix.** The depths and the latest captures go into the records, in the same write that ends or replaces a plan, and when a satellite
reports much less charge than was thought. A new leader goes on from there once it has all plans. If there is no such entry, or it is of another
fleet, a fleet that is over four hours old is taken to have empty batteries until they report.

**Test.** `test_a_new_leader_books_no_energy_that_an_ended_job_has_spent` in `tests/simulation/test_untouched_jobs.py`.

**Cost.** With flight limits, the records have a new key, `flight`, and those writes grow by 16 bytes for each satellite. After a restore or an
upgrade, no work is booked in the shadow until a satellite has reported or its battery would have recovered.
