# A scene that could not be read crashed one satellite after another

**How it showed.** One scene had been cut short in a copy. An order over it crashed nine satellites in turn, and failed with a reason that blamed the last.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** Only a scene's header was read at the start, and nothing caught GDAL's errors in a capture.

**Fix.** A fleet does not start with a scene whose last pixel cannot be read, or whose edges are not on the Earth. Any other failure to read one fails that job at once, with
the scene's name, as a plug-in's error does. That holds for `change` too, and for a large capture that is still being written.

**A passing error failed a job for good.** A tester of that fix found it, reading the code. A report now says that such an error may pass, and the job is repaired as for any
dropped step. It fails at the third such attempt at one step. If its time runs out sooner, its reason names the scene too: `test_a_read_error_that_passes_costs_only_one_attempt`.

**Tests.** `tests/simulation/test_unreadable_scenes.py`, and the two in `tests/imaging/test_imagery.py` of scenes that are refused at the start.

**Cost.** A job over a scene that stays unreadable takes three attempts to fail. A plug-in that cannot read a scene is not tried again. `overfly check` knows of no such fault, and reports the job as unexcused.
It is right to, since promise 5 allows only a node's fault, a plug-in and cloud. That is a known issue, and `test_a_scene_that_has_gone_breaks_no_promise` is expected to fail.
