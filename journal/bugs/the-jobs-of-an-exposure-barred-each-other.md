# The jobs of an exposure barred each other's repairs

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**Found by** the tests of an earlier fix.

**How it showed.** After `capture_s` was lengthened, two jobs that shared an exposure kept its short slot, or failed. The only time that was left for the longer capture overlapped the old one.

**Cause.** Jobs are repaired one at a time, and each still held the old exposure while the other was planned.

**Fix.** A job that finds no repair gives up its share in a lost capture, if another job holds that too. The last holder can then move, and the others ride on its new exposure at their next try.

**What failed.** The first try logged `orbit_changed` twice for each job, since giving up the share makes a new revision. A failure is now logged once for each plan.

**What is left.** If a later version makes the old capture possible again before a job's next try, and its last holder has moved, that job follows a slot that is no longer reserved.

**Test.** `test_the_jobs_of_an_exposure_are_repaired_though_only_its_own_time_is_left` in `tests/simulation/test_outdated_exposures.py`.
