# A copy of a data folder deleted the original's products

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** An operator copies a fleet's data for a trial, and deletes a product in the copy. The original's only copy of it left the object store. Two fleets that had stored the same object before 0.3.0 did the same to each other.

**Found by.** A script on real processes (model-run).

**Cause.** A fleet's folder in the store is named after its id and the time of its restore, and a copy has both. Nothing that is inside the data can tell two copies apart.

**Fix.** `ground/products/tenancy.py` keeps one mark in the folder, and uses the two things that a copy does not share. One is what happens after the copy was made: the mark is renewed every minute, so whichever fleet comes second finds a mark that its records lack. The other is where the data lies: the machine's id, the path and the inode. A fleet that finds either disputes the mark, and then no fleet deletes until an operator has deleted it.
Objects without an owner are copied into the fleet's folder by the sweep, and are never deleted.
Stations also ask the leader's site about the products that they have put by, and delete those that were deleted or have expired.

**Options that were dropped.**

| option | why not |
|---|---|
| A mark for each term, and two minutes' wait for each deletion | A snapshot of a running fleet shares its term, the records would need every term for ever, and the port would need a listing. A count needs one entry. Only a start needs the wait, which is 15 s. |
| A fleet in doubt takes a new folder and copies all its objects | It needs no operator. But each move or false alarm would double the store, and deleted products would stay in the old folder. |
| The host's name as part of the place | A container gets a new one whenever it is made again. |
| Every site must be in its old place | Replacing one host would stop deletions. A site that has stayed now vouches for the others by renewing the mark. |

**Wrong guesses.** The first design took a folder without a mark for a free one. But the likeliest copy is a trial of this very upgrade, and its original writes no marks. So an upgraded fleet needs the operator's word once.
Sites that lost the race for the first mark waited for their next look, and so it took five looks until the mark had all their places. A move within that time was a false alarm. They now look again at once.

**Test.** `tests/simulation/test_tenancy.py`, and the tests of objects without an owner in `test_object_store.py`.

**Cost.** Each site reads the mark every 5 s, in place of a probe every 20 s, and the fleet writes it once a minute. An exact image of a machine that runs while the original is stopped could not be told from it, until [the tenure](an-image-passed-for-its-original.md).
