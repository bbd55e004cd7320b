# KML ordered the wrong ground

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing with public reports and files (model-run), as outside 7 and 13.

**How it showed.** Holes and folders were lost, a gap in a track led to 0,0, and rings, notes and windows-1252 were refused.

**Cause.** LIBKML keeps the last of repeated elements, and reads what it cannot parse as 0.

**Fix.** `orders/kml.py` reads the shapes with Expat. It takes all of them, or refuses the file with a line number.

**Tests.** `tests/desk/test_areas.py`.

**Cost.** The project has a small reader of its own.
