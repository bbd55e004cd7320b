# A cloudy job that outlived its window

**Mechanism.** Planning and repair. **Harm.** Security hole, crash or hang.

**How it showed (C29).** A job with a deadline of ten days was still `processing` two days after the window of its cloudy tile had closed.

**Found by.** The review at `3e71279`.

**Cause.** A refusal proves nothing about times beyond the planner's horizon, so `_out_of_looks` waited until the deadline was within it. It did not look at the window.

**Fix.** A tile whose window has closed is out of looks, however far off the deadline is.

**Test.** `test_a_cloudy_job_ends_once_its_window_has_closed`.

**Cost.** None.
