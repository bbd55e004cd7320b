# The console mislabelled orders and jobs

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing of the console (model-run).

**How it showed.** An order whose one job was cancelled had failed. A deleted part was still delivered, a deleted failed job was no longer failed, and a cancelled standing order left the list. The joined picture was not offered. The list of jobs was sorted by submission under the heading Start, and a failed pause kept its error.

**Cause.** Each was a rule of its own that left out a case. An order counted as cancelled only if the order itself had been.

**Fix.** An order is also cancelled if all of its parts are. The panels read `joined` and the job's `removed`, and the list sorts by its heading, with an exact key first.

**Test.** `test_an_order_whose_one_job_is_cancelled_is_cancelled`, and `tests/desk/test_console.py`.
