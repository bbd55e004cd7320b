# A joined change was listed as a mosaic

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** A search for `mosaic` found a map of change, and a search for `change` missed it.

**Found by.** Independent testing of shared tiles, and with inputs like those of public reports (both model-run).

**Cause.** The catalogue named a collection after a job's last step, which in a join is always a mosaic.

**Fix.** It looks through mosaics to the steps that made the pixels, also in the histories of the products that a job reads. If those have expired, the name of the fourth band decides.

**Test.** `test_a_joined_picture_is_in_the_collection_of_its_parts`.

**Cost.** To list a join takes one read for each part. If an index is rebuilt after a plug-in's parts have expired, their picture is in no recipe's collection.
