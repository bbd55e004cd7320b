# Products were in no catalogue after an accepted loss

**Mechanism.** Backup and restore. **Harm.** Wrong answer.

**How it showed.** After all job records were lost, the products and their items were served, but searches at every site found nothing.

**Found by.** Independent testing of the clients (model-run).

**Cause.** The catalogue dropped a job without a history before it tried the product's item.

**Fix.** A listing needs only the job's record and the item. Until the product can be read, it is a sketch that matches any place.

**Test.** The two cases without a history in `tests/desk/test_keeper.py`.

**Cost.** The recipe was lost with the history, so such a product is in the collection `other`.
