# A fleet with its own imagery could not be run

**How it showed** (C25). `run` and `simulate` failed for every fleet with `imagery`. Behind that, a copy of a scene whose place
was in a `.tfw` or `.aux.xml` file showed other ground, or none.

**Cause.** `Record.create` copied the scenes' folder as if it were a file. `copy_fleet` and a study each copied only the scene
itself, under a changed suffix.

**Fix.** `model/scene_files.py` is the one place that says which files make up the imagery. They keep their names. A record is
filled by `copy_fleet`.

**Test.** `test_a_record_keeps_the_scenes_and_the_files_that_say_where_they_lie` in `tests/imaging/test_imagery.py`.

**Cost.** The folder of copied scenes has another name, so an older data folder or bundle gets a second copy beside its first.
Sidecars are not part of a world's checksum, so that those folders still start.
