# A second download overwrote an order's picture with one that lacked a part

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by.** Independent testing of the clients and connectors (model-run), on real processes.

**How it showed.** One of three parts was deleted after a download. The next download left three GeoTIFFs in the folder, and a VRT of two.

**Cause.** The VRT was made from the parts that had just been fetched.

**Fix.** It also takes each part whose file in the folder has the checksum that the job's record gives.

**Tests.** `test_the_picture_keeps_a_part_that_only_the_folder_still_has`.
