# A stop went unnoticed, and old hardware overrode its file

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** A refit overrode the file of a stop or a restore that was also the upgrade. It also did if the stop's file gave the node its first hardware again, or only added a key such as `bookable`.
If the upgrade's file had other nodes, all satellites went back to their first orbits. A stop that left out just the nodes that had joined kept them, and jobs were booked on them.

**Cause.** Nothing recorded which file the fleet had run on. A stop was inferred from the hardware that a refit had noted, and earlier releases noted none.

**Fix.** The records keep a description of the last leader's fleet file. If the world has changed, the next leader gives every node the file's hardware, and retires the nodes that had joined if the file leaves them out.
Until that record exists, a leader goes by the world in its host's `status.json`, and a restore by that in the lost fleet's folders.
Where the first orbits are not known, an update holds unless the new file's elements have a later epoch. New elements leave planned manoeuvres in place, which they used to erase.

The records alone cannot tell the upgrade with a new file from the upgrade with the old one, since they have the same bytes in both. So the tests' set-up now tells the hosts which file they ran on.

**Tests.** `tests/simulation/test_stops.py` and `tests/backup/test_lost_world.py`.

**Cost.** There is one more record, and one more key in `status.json`. A stop that is made with a copy of the first file, and not of the latest, now undoes all refits and retires all nodes that have joined.

A backup that does not have this record says nothing of its fleet file, so [a restore asks for that](a-restore-guessed-the-fleet-file.md).
