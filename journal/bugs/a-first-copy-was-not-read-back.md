# A site was ready on a new disk that could not read its products

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** The disks of three sites were replaced in turn, each once all were ready. The second new disk failed every read of a product.
Its site fetched three products and was ready within 4 s. With the third disk went their last readable copies.

**Found by.** A tester of an earlier fix, on real processes.

**Cause.** [That fix](a-mended-copy-was-not-read-back.md) read back only a copy that was doubted, and on an empty disk none is.

**Fix.** Every part that is fetched is read back.

**Test.** `test_a_site_is_not_ready_while_it_cannot_read_the_products_on_its_new_disk`.

**Cost.** A site that fills a new disk reads each product once more. What the kernel's cache hides is still left to the sweep.
