# Webhook messages overtook each other

**Mechanism.** Orders and the catalogue. **Harm.** Other broken promise.

**How it showed.** Desk 12: eight orders' messages came in no order after their receiver had failed.

**Found by.** Independent testing of the order desk (model-run).

**Cause.** They were sent in the order of their ids, which are hashes, and after all jobs' messages.

**Fix.** Orders' messages go in the order of their commits, and each before the jobs that ended later.

**Test.** `test_later_messages_wait_for_that_of_an_order_which_was_not_taken` in `tests/desk/test_edits.py`.

**Cost.** A round reads all of a webhook's waiting messages, and not only 500.
