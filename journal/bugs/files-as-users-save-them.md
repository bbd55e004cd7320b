# Areas and orbits were misread without a word

**Mechanism.** Hosts and input files. **Harm.** Wrong answer.

The guides for analysts and for orbits were followed from a wheel, with files in the states in which tools leave them. Encodings, line ends and
coordinate systems were all read correctly. These were not:

| input | what happened | fix |
|---|---|---|
| KML with `25, 35` as a position | The site was ordered on the equator. | GDAL's LIBKML driver, in place of its KML driver |
| KML with a `gx:Track` | The track was left out. | The same. A bare `LinearRing`, which was left out too, is now refused. |
| a GeoPackage that is open in an editor | Saved edits, which are still in its `-wal` file, were ignored. | That file goes with it. |
| a Shapefile that was not repacked | Deleted features were ordered. | The `.dbf` goes with it, and so counts towards the limit on size. |
| a new line for a standing corridor | The width was forgotten: 2,404 km2 were ordered of 9,546. | A standing order keeps its width. |
| `search --since DAY --until DAY` | Nothing was found. | A date takes in its whole day. |
| an OEM with a manoeuvre, handed in again before that | The segment before the manoeuvre was fitted, and then held from after it. | A file is read for the time at which its orbits really begin. |

LIBKML knows more of KML, so it might open what a file names. Under `strace` it opened no file and no socket for a `NetworkLink`, a `styleUrl` or a `schemaUrl`.

## The slowest call

On a fleet of 40 satellites, a small order is placed in 0.08 s over HTTP, 0.07 s with the client and 0.65 s with the command. A region of 1,000 tiles
with 20,000 positions took 4 to 7 s on a busy machine, whichever way it came. Each tile on its border doubled a margin of one metre some eleven times
until its outline was simple enough. A part that must lose positions now starts from a twentieth of the length that an edge will have.

| area | CPU before, s | after, s | more ground captured |
|---|---|---|---|
| 40,000 positions | 4.28 | 1.98 | 0.1% |
| 20,000 positions | 1.94 | 1.28 | 0.1% |
| 450 circles of 5 km | 1.23 | 0.79 | 0.4% |

Each figure is one run, and the worker gives up at 6 s. The outlines of single jobs are as they were, so that an order which is repeated after an upgrade is the same job.
