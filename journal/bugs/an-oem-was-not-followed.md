# An OEM was not followed to its end, or was falsely refused

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing with public reports and files (model-run), as outside 5, 6, 13 and 14.

**How it showed.** A burn on the second day left a satellite 428 km off. A file that was cut short called off a manoeuvre. Short and equatorial segments were "no orbit".

**Cause.** Only a segment's first days were fitted, `STOP_TIME` was not read, and the fit was undamped, with a free drag term and a singularity at the equator.

**Fix.** `orbits/fitting.py` fits a whole segment and checks every state. If one set of elements misses by over 5 km, it cuts the segment from the end into stretches that stay within 2 km. The fit halves its steps, and holds drag near 0 on short arcs. Short segments are no longer dropped. States that end a step or more before `STOP_TIME` are refused. A KVN file that is cut in or just after a segment's last number still looks whole, since the format has no end mark.

**Tests.** `tests/api/test_ephemerides.py`.

**Cost.** A segment of 15 days takes about a second to fit, and gave up to four sets. Each later set is listed as a manoeuvre, so TLEs do not replace it, and it counts towards the limit of 2,000.
