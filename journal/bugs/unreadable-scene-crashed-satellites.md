# A scene that could not be read crashed one satellite after another

**Mechanism.** Imaging. **Harm.** Security hole, crash or hang.

**How it showed.** One scene had been cut short in a copy. An order over it crashed nine satellites in turn, and failed with a reason that blamed the last.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** Only a scene's header was read at the start, and nothing caught GDAL's errors in a capture.

**Fix.** A fleet does not start with a scene whose last pixel cannot be read, or whose edges are not on the Earth. Any other failure to read one fails that job at once, with
the scene's name, as a plug-in's error does. That holds for `change` too, and for a large capture that is still being written.

**A passing error failed a job for good.** A tester of that fix found it, reading the code. A report now says that such an error may pass, and the job is repaired as for any
dropped step. It fails at the eighth such attempt at one step. If its time runs out sooner, its reason names the scene too: `test_a_read_error_that_passes_costs_only_one_attempt`.

**Every attempt went to the same satellite.** A tester of that fix found it, on real processes: one of two hosts had a bad copy, and half the jobs failed within three minutes.
Repairs knew nothing of these errors, and chose the quickest node again. From a job's second such error, they now avoid the nodes that had one, unless that leaves no plan.
A step has eight attempts in place of three, since neighbours often share a host: `test_a_step_that_keeps_failing_to_read_a_scene_is_tried_on_other_satellites`.

**A plug-in was blamed.** The same tester read that such an error within a plug-in became the plug-in's own, and failed its job for good. It now keeps its kind:
`test_a_plug_in_is_not_blamed_for_a_scene_that_cannot_be_read`.

**Tests.** `tests/simulation/test_unreadable_scenes.py`, and the two in `tests/imaging/test_imagery.py` of scenes that are refused at the start.

**Cost.** A job over a scene that stays unreadable takes eight attempts to fail, which may be hours. Data on an avoided node is made again. Ground control does not know which nodes
share a host, so all eight may still fall on one.
See also [a scene that vanished](a-scene-that-vanished.md), and [tries that were not made](tries-that-were-not-made.md).
