# An erased satellite that is far from its first orbit is out of reach

**Found by** a review of the code (model-run), as K38. It is still open.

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

A restore could hand the versions to the satellites with their bundles. That was not done, since satellites are to hear of a change only through contacts, also with an empty disk.

**The way out** is a stop or a restore whose fleet file has the current elements.

**Test.** `tests/known_issues/test_passes.py`.
