# A job that could never be captured was on time for hours

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**Found by** independent testing of products and figures (model-run).

**How it showed.** A satellite was frozen over the last overflight of a window. An hour later `explain` said that the job should arrive 713 minutes before its deadline. It failed only an hour after that deadline, and held up `download --new` until then.

**Cause.** Only cloud gave a job up at a closed window. And the last plan's arrival passed for a forecast, even once it lay in the past.

**Fix.** `ground/jobs/closed_windows.py` gives the job up once its satellites have reported without the capture. Any other job that has missed its plan has no forecast in `explain`, and is overdue in the console.

**Test.** `tests/simulation/test_closed_windows.py`.

**What failed.** To wait until every attempt is reported as dropped was too strict, since an attempt that a repair has replaced never is. To give up at the closed window alone would lose a capture that a silent satellite still has.

**What is left.** A job whose camera stays silent or [has restarted](a-saved-capture-was-given-up.md), or whose capture was taken and lost, still waits until after its deadline.
