# Trying a plug-in, its parameters, and a detector on each tile

A user's ship detector worked, but each try was an order of 13 to 26 s, and its error was `KeyError('threshold')` and no more.
Another threshold meant another operation, and every tile had to reach one satellite before anything was detected.

## Parameters

| where they are declared | for | against |
|---|---|---|
| nowhere: any JSON goes to the plug-in | nothing to write | a typo is found on board, half an hour later |
| the function's signature | said once | ground control would have to import the user's code, and hosts could differ |
| **the fleet file, with defaults** | refused at admission; the same on every host and in the check | said twice, so `op try` prints the line, and a fleet does not start if the two disagree |

A default fixes the type. There are no ranges: a plug-in that dislikes a value raises, and the reason has its words.
A step keeps its values sorted and with 2 for 2.0, without looking at the fleet, so that a fingerprint does not depend on the client's language.
The lineage has all values, defaults too. Without parameters, fingerprints and lineages are as before. Orders with plug-ins never share tiles.

## On each tile

Five jobs in a simulation of the five-site fleet, with one seed. The megabytes are those that a node stored from another.

| tiles in a job | on the mosaic | on each tile |
|---|---|---|
| 1 | 160 MB, 22.0 min | 160 MB, 21.6 min |
| 4 | 41,172 MB, 29.6 min | 21,780 MB, 23.4 min |
| 9 | 163,047 MB, 81.0 min | 60,025 MB, 70.3 min |

The guess was that only detections would move. No rectified tile does, but where one satellite takes several tiles, the planner still hands raw captures to its neighbours, since that is sooner.
It is off by default because a detector then sees only its own tile.

Tiles overlap by 700 m, so joining their detections counted things twice. Giving each strip to one tile would lose what that tile has under cloud, and what the two place on either side of the line.
So `imaging/sightings.py` pairs features whose boxes agree within two pixels, and never drops one that has no twin. Which detector found them is stated in the output's header,
so a job that joins two detectors, or one place at two times, keeps all. A ship that has moved between two captures counts twice, and one across the border of two parts is in both products:
of 534 ships in four parts, all were found, and 3 were in two.

A part cannot settle that alone, since it sees only its half of such a ship. Of 21 ships of 200 m, placed every 20 m across a border, 5 were in both parts. To keep only what lies on a part's own ground changed nothing,
since each half does. To have the western part drop what lies within 100 m of the border left no pair, but lost 3 ships. A joined product of detections was not built: beside its parts in a folder or in the catalogue,
it would double every object for whoever reads all the files.

A third rule gave each point of the ground one owning part. Each part captured a margin of 330 m, and kept what it found on its own ground. The 21 ships were seen three times each, from random angles:

| tile | rule | found once | twice | never |
|---|---|--:|--:|--:|
| 2 MB | none | 49 | 14 | 0 |
| 2 MB | one owner | 48 | 7 | 8 |
| 0.5 MB | none | 56 | 5 | 2 |
| 0.5 MB | one owner | 61 | 2 | 0 |

The two parts place a ship a pixel or so apart, so as many are disowned by both as are claimed by both. A lost ship is worse than a doubled one, and the rule was not kept.
No rule within one part can be exact. What is left to try is a margin with a join across the parts, whose product replaces theirs.

## `overfly op try`

It calls `Imager.start_plug_in`, as a node does. Without a fleet file it asks for an output as large as the input, and lifts only the limits on kind and size.
The scene goes through the reader of a fleet's `imagery`, which guesses nothing. The one exception is that a picture of 8 bits keeps its colours.

| scene | the command, three runs on three cores of a busy machine |
|---|---|
| 791 by 718 pixels | 2.4 to 2.8 s |
| 10,980 squared, of which it takes the middle 2,048 squared | 5.7 to 6.0 s |
| all of that scene, in one run | 59 s, of which the step took 4.9 |

Without cached bytecode, each takes 2 s more.

## On a real fleet

Orders with three thresholds ran over one sea, beside previews, shared tiles and a standing order, through a killed satellite, a killed leader and a restart.
Each delivered order had just the ships of its own threshold. The example missed those within 55 m of the order's edge, since it repeated the edge's pixels outwards. It now pads with zeros.
Captures at 30 m from a scene were too slow for that host at speed 30, and one part of four tiles had still not got its last capture at speed 12.
