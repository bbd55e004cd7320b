# A scene that could not be read crashed one satellite after another

**How it showed.** One scene had been cut short in a copy. An order over it crashed nine satellites in turn, and failed with a reason that blamed the last.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** Only a scene's header was read at the start, and nothing caught GDAL's errors in a capture.

**Fix.** A fleet does not start with a scene whose last pixel cannot be read, or whose edges are not on the Earth. Any other failure to read one fails that job at once, with
the scene's name, as a plug-in's error does. That holds for `change` too, and for a large capture that is still being written.

**Tests.** `tests/simulation/test_unreadable_scenes.py`, and the two in `tests/imaging/test_imagery.py` of scenes that are refused at the start.

**Cost.** If only one host of a cluster has a bad copy, the job is not tried on another. `overfly check` knows of no such fault, and reports the job as unexcused.
