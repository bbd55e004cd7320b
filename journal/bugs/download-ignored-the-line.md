# A download that one site fetched from another ignored the line

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed (B21).** A product of 1,200 MB came through a site that did not hold it at once, over a line of 60 Mbps.

**Found by.** The fault check, by its rule `relay-rate`, in the review at `3e71279`.

**Cause.** Only copies that were to be kept went through the line. To ask whether a site had a product also fetched it.

**Fix.** Every product crosses in turns, a client's after all else. A site that only asks who has a product gets a count of its parts.

**Test.** `test_a_product_that_a_site_fetches_for_a_client_keeps_to_the_rate_of_the_line`.

**Cost.** That download takes 160 s. If the line has no time for it within ten minutes the answer is 503, and the client goes to another site.

**A bug that the fix made.** The Python client gave up after half a minute of timeouts, so one that knew only such a site never got a product
that takes longer than that to cross. It now goes on asking, for up to an hour, while the job's status can be read
(`tests/cli/test_slow_downloads.py`).

**What the fix missed.** Requests for the same product shared one turn on the line, but each was sent its own bytes. A site now makes one fetch
for all its clients that want a part at once (`test_a_product_that_several_clients_want_at_once_crosses_the_line_once`).

A request that joined such a fetch was still answered when that ended, sooner than the line could carry its product: 810 MB in 7.2 s, where the
line needs 21.6. Each request now takes the part's whole time on the line, counted from when it came
(`test_a_client_that_joins_a_crossing_is_answered_no_sooner_than_the_line_allows`). The shared fetch runs by itself, so one that raises, or whose first
caller has gone, holds up no later one (`test_a_download_that_goes_wrong_holds_up_no_later_one`).

**What that cost.** A repeated try gains nothing from the tries before it, so a client whose timeout stays under the line's time never gets the product
at that site. The Python client makes its timeout four times as long after each round of tries, and so takes longer to notice a site that freezes meanwhile
(`test_a_client_comes_to_wait_for_as_long_as_the_line_needs_in_one_try`).

**A false alarm.** In a simulated flood, the check found a download of 8,724 MB that had 3,183 MB too little time on its line. That record is gone, but a small fleet
shows the same. A download keeps the time that it has had on the line when its site gives up and asks again, and `relayed` gave the time of the last request as its start.
So the line was right and the log was wrong. The sender now says when it queued the bytes
(`test_a_download_that_is_asked_for_again_is_logged_with_all_of_its_time_on_the_line`).
