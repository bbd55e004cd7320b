# What had been learned was applied to a corrected figure

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** By reading `leader/learning.py`, and then in a test. Steps ran at 8 MB/s where the fleet file said 12. With the file corrected to 8,
as `overfly cluster update` allows, the next leader booked them at 5.3 MB/s, and showed that as observed. It would refuse jobs that fit, until some
hundreds of measurements had outweighed the old ones.

**Found by.** Its mender, reading the code.

**Cause.** The estimates are ratios to the declared figures, and were saved without those.

**Fix.** The figures are saved with them. A leader that finds any changed learns everything again, since an op with few measurements borrows the others'.

**Test.** `test_what_was_learned_is_not_applied_to_a_figure_that_has_since_been_corrected`.

**A corrected `speedup` was missed,** as a tester of this fix saw by reading. Each node's speed is now saved too:
`test_what_was_learned_is_not_applied_to_processors_whose_speed_has_since_been_corrected`. Their sum was tried first. It missed corrections that
cancel out, and changed with each satellite that was added: `test_what_was_learned_outlasts_a_change_in_the_number_of_satellites`.

**An earlier version saved no figures,** as a tester of the operator's tools saw by reading, so one that was corrected at the upgrade was missed. What it learned is now dropped:
`test_what_an_earlier_version_learned_is_not_applied_to_figures_that_it_did_not_note`.

**Cost.** One more field in that record, with a default. After such a change or upgrade, the first jobs have no margins.
