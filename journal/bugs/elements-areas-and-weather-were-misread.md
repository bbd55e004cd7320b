# Elements, areas and weather were misread without a word

**Mechanism.** Hosts and input files. **Harm.** Wrong answer.

**Elements.** Any line that did not begin with `1 ` or `2 ` was a title, so an indented satellite vanished. Lines are now stripped, and one that has a TLE's numbers is never a title.
An OMM's theory, frame, centre and time system were not read at all. All five formats now become the same fields, which one function checks.
The `sgp4` package reads OMMs too, but its XML reader knows no namespaces and it checks none of those fields, so only its checksum and its Alpha-5 numbers are used.
Lines without checksums pass only if both lack one and their columns are right, since one line of 68 characters has more likely lost a digit.

With Planet's elements of 2022 and an epoch in 2027, 55 of 207 satellites had no contact in the first six hours. For every one of them SGP4 gave no position for some or all of that time, so `orbits/doubts.py` asks SGP4
and needs no contact plan. Propagating them for six hours took 68 ms. Old elements are not refused, since a study may want just their spread of orbits.

**Areas.** A `crs` was ignored, which moved an area in the Tokyo datum by about 460 m. PROJ now converts it. By default PROJ takes two datums for the same if it knows no shift between them, which would be the same bug again,
so that is turned off. STAPI allows only WGS 84, and its library drops a `crs`, so there it is refused.
No order may be half as wide as the Earth, so each part is read the short way round. A ring that touches itself is mended, and a bow tie is still refused, since it is usually a box with two corners swapped.

**Weather.** For the weather outside a GRIB file, see [its own page](a-limit-on-cloud-passed-without-weather.md). GDAL opens a reduced Gaussian grid with a width of -1. It is refused, with the command that regrids it.

**Contact plans.** Four of HDTN's 28 example plans were refused, each for contacts that do not end after they start. Those are now left out, with a warning.

**Text** is decoded by `json.detect_encoding`, which goes by the byte order mark and the zero bytes. A library that guesses among code pages would read more files, and some of them wrongly.
