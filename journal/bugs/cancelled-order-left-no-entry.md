# Cancelling an order without jobs left no entry in the audit trail

**How it showed** (P8.5). A standing order between two periods could be cancelled without a trace. So could an order whose parts were all waiting.

**Found by.** A review of the code and its documents (model-run).

**Cause.** The trail had only the cancellations of jobs.

**Fix.** The commit that cancels writes `order_cancelled` or `standing_order_cancelled`. They have a topic of their own, so analysts cannot push out
an operator's entries.

**Test.** `test_a_cancellation_has_one_entry_in_the_audit_trail_though_it_ends_no_job` in `tests/desk/test_edits.py`.

**Cost.** The trail has a seventh topic, and a desk's cancellations take turns.
