# A corrupt product could wait days to be found

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** The documents listed it as a limit. Meanwhile the loss of one more disk loses the product.

**Found by.** The review at `3e71279`, reading the documents.

**Cause.** A round read the products of 4,096 archived jobs, and there was one round in two hours. It began
again at the oldest whenever its site restarted.

**Fix.** A sweep of its own reads every product and segment on the disk every two hours, and keeps its place on the disk
(`ground/products/sweep.py`). What is left is the time that the disk needs to be read once, which nothing can shorten.

**Test.** `test_every_copy_of_a_product_is_read_within_two_hours_however_much_is_archived`. It replaces
`test_routine_scrubbing_reads_only_so_much_of_history`, which asked for the limit, and is as exact about the number of reads.

**Cost.** A site with more than two hours of reading reads without end. It pauses 5 ms for each megabyte, so at most 200 MB a second.
