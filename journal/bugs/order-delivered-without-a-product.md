# A restored order was delivered though its job had failed

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of backups (model-run).

**How it showed.** A fleet was restored with three of five sites' disks. Orders whose products were on the other two said `delivered`, while their jobs were `failed`.

**Cause.** The restore fails a job whose product is gone, but takes the orders from the latest records. A part that had ended never changed.

**Fix.** A delivered part follows its job if that is later seen to have failed or been cancelled, which only a new era can bring about. The rule is the clerk's, so it also covers a job that is found again without its product after an accepted loss. The order ends again, and its webhooks get a message with a new id.

**Tests.** `test_an_order_follows_the_jobs_whose_deliveries_a_new_era_has_lost`.

**Cost.** The order has its old status until the clerk has read the restored jobs.
