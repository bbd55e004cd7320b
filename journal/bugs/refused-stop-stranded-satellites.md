# Going back from a refused stop stranded the satellites

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of stops and stations (model-run).

**How it showed.** The sites refused a stop's bundles because a job was under way, and the operator went back to the earlier ones. The fleet had drifted by 60 degrees. All 12 satellites stayed behind, and nothing was delivered.

**Cause.** The satellites' host was not busy, so it took the new bundle, and each satellite deleted its versions for the earlier file.

**Fix.** A satellite sets those versions aside, and takes them back if it starts on their file again. It deletes them when it hears versions or has a contact with a site.

**What remains.** If one site serves on the new file while others refuse it, a satellite that passes over that site deletes them too early. This is from reading.

**Tests.** `test_a_satellite_that_goes_back_to_its_earlier_file_has_its_versions_again` shows it. `test_versions_stay_ended_once_ground_control_has_spoken_for_another_file` guards the other side.

**Cost.** A satellite's disk has one more bucket for a short while after a stop.
