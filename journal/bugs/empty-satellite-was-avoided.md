# One lost report kept an empty satellite out of all plans

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**How it showed (W24).** A rollback brought back an ended job's data, and the satellite deleted it when told to. Its report of that was lost.
Twelve hours later, a job that only it could serve was refused.

**Found by.** The review at `3e71279`.

**The cause.** An overfull satellite is avoided until it reports again, and an empty satellite that no plan uses has no reason to.

**The fix.** The leader probes it, as it does a satellite that is suspected.

**The test** is `test_a_satellite_that_has_emptied_its_store_is_used_again_though_its_report_was_lost`.

**The cost** is a probe and its answer now and then, for as long as a satellite is overfull.
