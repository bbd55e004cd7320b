# A stop revived old versions, or dropped all orbits

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** After two stops, retired satellites were back and got jobs. After a retirement and one stop, all satellites were back in their first orbits.

**Cause.** Versions are filed by the first file's nodes and orbits. Another file began with none, and a file like an earlier one found that one's versions again.

**Fix.** A leader deletes the versions of other files once it serves. It first carries over the timeline of each satellite to which the new file gives no new elements.

**Tests.** `test_the_versions_of_an_earlier_fleet_file_end_once_another_one_serves` and `test_a_stop_keeps_the_fresh_orbits_of_the_satellites_whose_elements_it_leaves_alone`.

**Cost.** There is one more record. Orbits are carried over only if this release has made at least one version for the old file.
