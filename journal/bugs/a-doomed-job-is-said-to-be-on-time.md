# A job that can no longer be captured is said to be on time

**Mechanism.** The console and reports. **Harm.** Wrong answer.

**Found by** independent testing of orders and products (model-run).

**How it showed.** A satellite was frozen over the last overflight of a job's window. An hour later, `overfly explain` still said that the job would arrive before its deadline.

**Cause.** Only cloud makes ground control give a job up when its window closes. Reports take the last plan's arrival for a forecast, even once it has passed.

**Still open.** No fix was tried.

**Test.** `tests/known_issues/test_closed_windows.py`.
