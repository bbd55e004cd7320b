# A lost product kept its sites unready

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** After two disks were spoilt at once, a product was lost and said so. Whenever any other site then went down,
the product's two sites answered 503 at `/readyz` until it was back.

**Cause.** They asked again who had the product, and forgot the earlier answers. A site that could not be asked might have it,
so it was only *out of reach*, and that is rightly waited for.

**Fix.** `ground/products/census.py` remembers which part every site lacked, and in which of its runs each site said so. Only a site that
starts can bring a product back, on an old disk, so its word holds until it restarts. Every site is told of a loss and asks again in each
round, so a site with a new disk learns it from any other. A site that restarts, and goes down before it has been asked, is waited for.

A mere mark of "lost" would have been wrong. The product can come back, be copied, and then be out of reach for real.
A key in the job records would have grown by a tenth of all products in one accident.

**A wrong guess.** The losses were also written to disk, for a restart of all sites but one. The test for that failed with and
without it: such a fleet does not serve at all until the last site is back, and then every site can be asked. So they stay in memory.

**Tests.** `test_a_product_that_is_lost_for_good_keeps_no_site_unready_while_another_is_down`, and
`test_a_lost_product_that_comes_back_on_an_old_disk_is_waited_for_again`.

**Cost.** There is one more kind of message. All five sites ask for each lost product in each round, where two did.
