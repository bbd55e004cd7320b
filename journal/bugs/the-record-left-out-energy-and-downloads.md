# The record left out abandoned work and downloads

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K98.

**How it showed.** The check could not fault a battery for steps that were given up, or a line for downloads.

**Cause.** Neither was logged.

**Fix.** A satellite with a battery logs `abandoned`, and a site on a limited line logs `relayed`. The check counts both.
Work that runs to its end and yields nothing, such as a spoiled capture, is `abandoned` too. A killed node can log nothing, so each grant of energy is logged beforehand as `drawing`, and the check counts it until the kill.

**What remains.** The record does not say when a paused sender's piece began to cross.

The same review doubted two tolerances, as K97. Both stand. The contract allows 2 s between hosts' clocks, and the margin for a lost crosslink follows the one that plans keep.

**Cost.** One event for each such step or part, and at least one for each task of a satellite with a battery.

**Tests.** `test_a_step_drains_a_battery_until_a_kill_ends_it`, `test_work_that_was_abandoned_drains_a_battery_too`, `test_a_download_shares_the_lines_too` and `test_the_record_shows_the_bytes_that_a_download_takes_over_the_lines`.
