# A narrow change between two captures of one job was a hole

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing of an analyst's work (model-run). [An earlier fix](change-made-its-two-sides-differently.md) left it as an expected failure.

**How it showed.** A felling under two pixels wide had no data, if a job compared two captures of its own.

**Cause.** Two views blur an edge differently, so a difference that vanished under blur was doubted.

**Fix.** For just the doubted pixels, the ground of the earlier capture's time goes through the later one's camera and steps, as past imagery does. The blur rule is left for inputs whose steps cannot be repeated, such as a plug-in's.

**Tests.** `test_a_felling_of_one_or_two_pixels_is_no_hole_between_two_captures_of_one_job` and `test_two_views_of_one_job_mark_each_narrow_felling_and_no_old_edge` in `tests/imaging/test_change.py`.

**Cost.** Such a step repeats the work of those before it.
