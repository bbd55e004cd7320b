# A change of the fleet ignored other scenes and another weather file

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** `fleet change` took a file with other `imagery` or another `grib`, said nothing of them, and later captures showed the old scene.

**Cause.** The site gets only the file's text, in which paths mean nothing, so it compared only whether each key was given.

**Fix.** The client sends the checksums of those files, and the site holds them against its own. `overfly run` and `overfly simulate` hold their changes to the same rule.

**Tests.** `test_a_fleet_file_may_name_copies_of_the_fleets_files_but_no_others`.

**Cost.** The client reads the scenes once for each change. A site of an earlier release refuses the new field, which is sent only for a fleet with such files. Sidecars are not compared, and nothing is for a request without `checksums`.

**What remains.** A scene's sidecar is not compared, so a change that has only another `.aux.xml` is said to have nothing new. A call to the API without `checksums` compares no files. See `tests/known_issues/test_changed_sidecars.py`.
