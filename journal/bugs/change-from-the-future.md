# A change was measured from its future

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed** (W16). A `--since` in the future was accepted, and every coming loss of vegetation was reported as a gain.

**Found by.** The review at `3e71279`.

**Cause.** Nothing held `baseline_s` against the time of the capture.

**Fix.** Admission and dry runs refuse a job whose `baseline_s` is later than the first moment at which that capture may be taken
(`ground/admission/unservable.py`). It is a refusal and not an invalid job, since the same job is sound later.

**Test.** `test_a_change_is_refused_if_it_would_look_back_to_its_own_future` in `tests/simulation/test_capture_terms.py`.

**Cost.** None.
