# The check waited too long for a second copy

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K94.

**How it showed.** A piece could have one holder for six hours if other jobs filled its contacts, and a product for two hours on unlimited lines.

**Cause.** The limits dated from when a spare had only idle link time. The contract sets none.

**Fix.** A full contact counts as a chance, so three hours are the most. A station on unlimited lines has half an hour, and the time for ground control to recover.

**What remains.** Three hours are still long, but a holder in a jammed fleet can need over two.

**Cost.** None to a fleet.

**Tests.** `test_a_contact_that_other_jobs_have_filled_is_a_chance_all_the_same` and `test_sites_on_unlimited_lines_have_less_than_two_hours_to_copy_a_product_again`.
