# A window that took in a minute of the next dawn lost its last light

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients (model-run), at `36f8c558`.

**How it showed.** An order whose window had 110 minutes of daylight was refused, since "no satellite can be commanded in time" (P5.2). With a shorter window it was admitted.

**Cause.** A job passed up the last two hours of daylight for any later span, even one that its window cut to a minute.

**Fix.** It passes them up only for a longer span.

**Test.** `test_a_job_passes_up_the_last_light_only_for_a_longer_one`.

**Cost.** None.
