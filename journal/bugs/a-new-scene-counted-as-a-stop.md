# A new scene counted as a stop

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the operator's tools (model-run), by reading. It was then shown in the simulator.

**How it showed.** A fleet that started on its first fleet file, as after a restore, retired the nodes that had joined and ended its refits, if the file's imagery folder had gained a scene or its weather file was newer.

**Cause.** A leader takes any difference in the world for a stop, whose file has the last word on nodes and hardware. The world includes the checksums of the scenes and of the weather, which change with no edit of the fleet file.

**Fix.** Those checksums alone make no stop. The audit trail still records them.

**Tests.** `test_the_first_file_undoes_no_change_though_its_scenes_or_its_weather_are_new`.

**Cost.** A file that differs from the last start's only in its scenes or its weather file no longer takes a join or a refit back. `overfly fleet change` does that.

Independent testing of the fix (model-run) met that cost: a stop for another weather file, on a copy of the first fleet file, kept a station that the copy left out. That is against the manual, and is open: see `tests/known_issues/test_stop_for_weather.py`.
The fix stays, since a node that a restore retires by mistake can never come back under its name, while a change that is kept can still be taken back.
