# A site was ready while most of its products were corrupt

**Mechanism.** Products on the ground. **Harm.** Lost data.

**Found by.** Independent testing of the core (model-run), at `36f8c558`.

**How it showed.** A site restarted with a flipped bit in each of 250 archived products. `/readyz` answered 200 at every site, so the operator replaced the next one, and 72 products were lost (P1.16).

**Cause.** Only the sweep reads archived products, and readiness did not wait for it. The site was ready whenever the bad copies that it had found so far were mended.

**Fix.** A site is ready only after a whole sweep that began after its start, and after its latest bad read. Until then one sweep follows another. Damage to a running site that no read has met is still found only within two hours, since nothing announces it.

**Test.** `test_a_site_is_not_ready_while_it_has_yet_to_find_its_corrupt_products`.

**Cost.** A site that starts is unready for one sweep, and for two if it finds damage. A sweep reads at most 200 MB a second, so a terabyte takes an hour and a half or more. The site serves meanwhile.
