# A download that one site fetched from another ignored the line

**How it showed (B21).** A product of 1,200 MB came through a site that did not hold it at once, over a line of 60 Mbps.

**Cause.** Only copies that were to be kept went through the line. To ask whether a site had a product also fetched it.

**Fix.** Every product crosses in turns, a client's after all else. A site that only asks who has a product gets a count of its parts.

**Test.** `test_a_product_that_a_site_fetches_for_a_client_keeps_to_the_rate_of_the_line`.

**Cost.** That download takes 160 s. If the line has no time for it within ten minutes the answer is 503, and the client goes to another site.

**A bug that the fix made.** The Python client gave up after half a minute of timeouts, so one that knew only such a site never got a product
that takes longer than that to cross. It now goes on asking, for up to an hour, while the job's status can be read
(`tests/cli/test_slow_downloads.py`).

**What the fix missed.** Requests for the same product shared one turn on the line, but each was sent its own bytes. A site now makes one fetch
for all its clients that want a part at once (`test_a_product_that_several_clients_want_at_once_crosses_the_line_once`).
