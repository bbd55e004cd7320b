# A restore took another fleet's folder of format 1

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Two unrelated fleets had each archived a job. `overfly restore --disks` took both folders, and served the other fleet's product.

**Cause.** Two folders with the same archive segment are of one fleet. The labels of format 1 have no digest, and the empty one matched every other.

**Fix.** The digest comes from the segment itself if its label has none, and no empty value of any kind counts as a sign.

**Cost.** None, since those segments were read already.

**Test.** `test_archives_whose_labels_have_no_digests_are_kin_only_by_their_content`.
