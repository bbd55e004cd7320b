# An erased satellite that is far from its first orbit is out of reach

**Mechanism.** Changes of the fleet. **Harm.** Security hole, crash or hang.

**Found by** a review of the code (model-run), as K38. It was first fixed for restores, as below. [Hails](../hails.md) later fixed it for a satellite that loses its disk in service.

**How it shows.** A satellite without crosslinks is moved by half an orbit, and then loses its disk. It is never heard again.

**Cause.** An empty satellite knows only the contacts of the fleet file. The contract lets no other contact take place until word of it has come through an earlier one.
If none of the file's contacts is still possible, no message can ever reach the satellite. So nothing that ground control does can mend this.

**What was tried.** A restore empties every satellite. In simulation, each satellite was moved along its orbit by a random time, and then all were erased while the sites restarted.

| fleet | moved by up to | until all had heard |
|---|---|---|
| 24 satellites with crosslinks | 100 s, 600 s, 3,000 s | 0.1 h, 0.3 h, 4.1 h |
| 8 with crosslinks | 100 s, 600 s | 1.5 h |
| 8 with crosslinks | 3,000 s | 11.3 h, but for one that had not heard after a day |
| 8 without crosslinks | 100 s, 600 s | 1.5 h: each heard on the first of its old passes that was left |

**Fix, for restores.** A restore makes a new fleet, and gives each satellite new keys without any contact. It now gives it the restored versions in the same way, or the orbits that are carried over if the file has other nodes.
They go onto the disk only at the satellite's first start on its host, so a later dropout still leaves it empty.

An erased satellite could also listen for any station that hails it. That was not built. The contract has a contact only where both ends point for it, and an empty satellite knows neither the time nor its own place.

**The way out** after a dropout is a stop whose fleet file has the current elements.

**Tests.** `test_a_restore_strands_no_satellite_that_is_far_from_its_first_orbit`, on real processes.

**Cost.** A restored satellite starts out knowing contacts that do not follow from the fleet file alone, as one that joins does.
