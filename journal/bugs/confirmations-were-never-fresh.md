# Ground control that was behind delivered nothing

**How it showed.** In swarm seeds 2001436415 and 2001436425, ground control is twenty times too slow. Products lay at two sites for hours, and 109 and 146 jobs failed.

**Cause.** A site's confirmation counted for half a second, since the site may lose its disk afterwards. Reports that waited longer to be read never counted. Nor did those of two sites of which one was slow to answer.

**Fix.** A confirmation now also stands for as long as its site is heard and has not restarted. A shard uses that when it is behind, or when a round of asking has failed. Its own view may be old, so the sequencer
waits for a further heartbeat of two of those sites before it writes the delivery, and otherwise turns the write down. No job fails in either seed now.

**Tests.** `test_a_product_is_delivered_though_every_confirmation_is_read_late` and `test_no_old_confirmation_counts_if_its_site_is_lost_and_the_shard_has_yet_to_hear`.

**Cost.** Such a delivery waits for a heartbeat. A copy that goes bad on a running site after its confirmation still counts. The station keeps its pieces until two sites have verified theirs, as before.
