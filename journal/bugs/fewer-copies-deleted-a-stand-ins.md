# A lower `product_copies` deleted a stand-in's copy

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by** a review of the code (model-run), during independent testing of the ground disks.

**How it showed.** One of a product's three sites was lost, and a fourth stood in. Once the number was lowered to two, that site deleted its copy (P15.12).

**Cause.** The highest number that a disk had been run with decided which copies might be surplus, but the present number decided how many sites had to vouch.

**Fix.** The highest decides both.

**Test.** `test_a_lower_number_of_copies_deletes_no_stand_ins_copy`.

**Cost.** After the number is lowered, a new product may also keep as many copies as the higher one.
