# A mosaic of far products lost its resolution

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Two products of 24 m gave one of 47 m. The same job with captures of its own was refused.

**Found by.** Independent testing of the clients' record (model-run).

**Cause.** Admission counted empty pixels only between captures, and a reader has none.

**Fix.** Admission notes the box and the ground of each product that a job reads, and counts those too.

**Test.** `test_a_mosaic_of_products_that_would_lose_its_resolution_is_refused`.

**Cost.** Admission reads the history of each delivered input, as it already did in a fleet with plug-ins.
