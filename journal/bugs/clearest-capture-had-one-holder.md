# The clearest capture had one holder

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed (L5).** With `deliver_best`, the loss of one satellite took the clearest capture, hours after it was taken. Later captures
were then deleted for being no clearer than the lost one, and the job failed with nothing.

**Found by.** The review at `3e71279`.

**Cause.** No plan protects a capture that has not passed its mask, and a satellite sent no spare of an output that had never left it.
`LiveJob.cloud_limit` counted every earlier look, whether it existed or not.

**Fix.** A satellite that keeps a cloudy look sends a spare of it at once. Only a look with two holders is a reason to delete a later one.
Since saved looks cannot be evicted, ground control supersedes all but the two clearest of a tile. Before a job settles, it waits up to 40 minutes
for a clearer look whose holders have just gone down, or have not yet reported to a new leader. If the look that it has settled for is lost, it takes the next best.

**Tests.** In `tests/simulation/test_cloud.py`: `test_the_clearest_capture_is_saved_and_outlasts_its_satellite`,
`test_no_capture_is_deleted_in_favour_of_one_that_is_lost`, `test_looks_that_clearer_ones_have_overtaken_are_freed` and
`test_a_new_leader_waits_for_word_of_the_clearest_capture_before_it_settles`. The test of the next best now erases both holders, as one is no longer enough.

**Cost.** Such a capture's room is reserved until its job ends, so a tight fleet admits fewer of these jobs. Link time for each look that is kept, and room for two looks of a tile on two satellites each. The wait can make a job late after a fault.
A look in the records has a new field, `holders`.

**A spare at a station was of no use.** A pass is quicker than a crosslink, so some pieces of a look that was taken near a station had their only spare there, in
seven of eleven trials. Nothing is sent up from a station. The look counted as saved, its satellite was lost 20 minutes later, and the job settled for a
cloudier one. Now its satellite goes on offering a spare on crosslinks until another satellite has it, and ground control does not count a station among a
look's holders. That costs link time for one more copy. The tests are `test_a_look_whose_spare_has_reached_only_a_station_still_outlasts_its_satellite` and
`test_a_look_whose_only_other_copy_is_at_a_station_gets_a_spare_in_orbit`. A fleet without crosslinks has no second place in orbit for a look.

**Two leaders cannot free each other's looks.** A new leader does not know which looks its predecessor has superseded, and may free another in favour of one that is
about to be deleted. That loses nothing. All leaders rank a tile's looks alike, and each frees a look only for a clearer one that has two holders. So the chain
from any freed look leads to a clearer one that was saved and that nobody frees. `test_no_run_of_leaders_supersedes_the_clearest_look_that_is_saved` plays that
with three changes of leader. It needed no fix.
