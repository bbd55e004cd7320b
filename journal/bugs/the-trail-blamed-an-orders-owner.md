# The trail blamed an order's owner

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**How it showed.** When an operator or a teammate cancelled an order, the audit trail said that its owner had cancelled the jobs.

**Found by.** Independent testing of an operator's work (model-run).

**Cause.** The clerk cancels the jobs later, and knew only the owner.

**Fix.** The order keeps `cancelled_by`, and its jobs are cancelled under that name. The trail still has entries only for jobs, and none for an order
without any.

**Test.** `test_an_orders_job_is_cancelled_in_the_name_of_whoever_cancelled_the_order` in `tests/desk/test_edits.py`.

**Cost.** An order has one more field.
