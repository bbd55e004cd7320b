# A fleet with its own imagery could not be run

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**How it showed** (C25). `run` and `simulate` failed for every fleet with `imagery`. Behind that, a copy of a scene whose place
was in a `.tfw` or `.aux.xml` file showed other ground, or none.

**Found by.** The review at `3e71279`.

**Cause.** `Record.create` copied the scenes' folder as if it were a file. `copy_fleet` and a study each copied only the scene
itself, under a changed suffix.

**Fix.** `model/scene_files.py` is the one place that says which files make up the imagery. They keep their names. A record is
filled by `copy_fleet`.

**Test.** `test_a_record_keeps_the_scenes_and_the_files_that_say_where_they_lie` in `tests/imaging/test_imagery.py`.

**Cost.** The folder of copied scenes has another name, so an older data folder or bundle gets a second copy beside its first.

**Two more holes.** GDAL also reads a coordinate system from ESRI's `NAME.xml`, which was not copied. And a data folder took a scene
that its world file had moved for the same world. What GDAL reads of each scene's place, scale and mask is now part of the world
(`imagery.sidecar_checksum`). A folder or bundle that has no such checksum still starts. The tests are
`test_a_copy_keeps_a_coordinate_system_that_is_in_esris_metadata` and `test_a_scene_that_its_sidecar_has_moved_is_another_world`.
