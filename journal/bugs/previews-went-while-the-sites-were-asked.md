# Previews that had just gone were called missing

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** the swarm, in seeds 11100100051740489 and 1000100043740988.

**How it showed.** A site that had kept a preview answered 404, or gave an empty list, where 410 was due.

**Cause.** It read the job's record, and then waited for the other sites. Meanwhile the job was cancelled or its product deleted, and the sweep emptied the shelf.

**Fix.** A site lists its own shelf before it waits. If no site has the picture, it reads the record again before it answers 404.

**Test.** `test_previews_that_go_while_the_sites_are_asked_are_not_called_missing`.

**Cost.** A 404 takes a second read of the record. An empty list takes none, since clients poll for it. So a site that keeps none can still give one empty list before the 410.

`tests/known_issues/test_previews.py` shows what is left.
