# `change` made its two sides in different ways

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** User 2 and K27: at 50 m, 47 pixels of the tutorial's unchanged harbour were marked. A felling of 500 m was a hole.

**Found by.** Independent testing of an analyst's work (model-run), and a review of the code (model-run).

**Cause.** The present had gone through the camera and three resamplings, and the past was drawn straight on the product's grid. A blur rule hid most
of the difference, and narrow real change with it. The synthetic Earth's fine detail also moved its colours.

**Fix.** An output notes how it was made, after its pixels. `change` takes the past through the same camera, the same holes and the same steps, so
unchanged ground gives equal pixels and no mark needs doubting. Fine detail now only shades. The blur rule is left for two captures of one job, for a
plug-in before `change`, for pixels that are mostly a scene's cloud, and beyond 134 million pixels of earlier steps. There a narrow change is still a
hole. Bright roofs are still taken for cloud: we did not find a way to tell them apart in four bands.

**Failed attempts.** To fill ground that only one side shows with the present weakened real losses. To drop each pixel with much such ground left too
few. The difference is now scaled by the share that both show.

**Test.** `test_unchanged_ground_is_never_marked_at_any_resolution` and the tests of fellings in `tests/imaging/test_change.py`. Its two expected
failures show what is left.

**Cost.** The step repeats the work of those before it: 3 to 5 ms for a usual tile, against 1 to 2, and 14 ms against 1.3 for a capture of 250,000
pixels. Products of `change`, and synthetic captures finer than 45 m, have other bytes, so the pinned digest changed. Earlier records that have them
need their own release's `overfly check`.
