# One failed read dropped a manoeuvre

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K15.

**How it showed.** A planned burn never came to hold, and nothing was logged.

**Cause.** Its timer was set once, and the term swallowed the `Unavailable` of its commit.

**Fix.** Manoeuvres are part of the version that their OEM makes. An update that waits for a version is tried again after a failed read.

**Tests.** `test_a_waiting_burn_outlasts_a_failed_read`, and `test_a_planned_burn_needs_no_later_read_of_the_records`. The latter is the review's own case, with every later change of the settings failing, and with the new answer below.

**Cost.** An OEM with only later segments is answered with 201, and no longer with 200.
