# `change` marks wrong pixels after a cloudy mosaic or thin haze

Both bugs are open, and no fix was tried. Each has an expected failure in `tests/known_issues/test_looks.py`.

**A mosaic.** Independent testing of `change` (model-run) found that `--since` a partly cloudy mosaic marks up to 1.4% of a felling that the mosaic showed.
Only a `change` [notes its margin beside cloud](a-look-was-judged-by-the-present-job.md) and is cut by it, so a mosaic is judged by the later job's margin.

**Haze.** Haze in the earlier scene that is too thin for the cloud mask counts as ground. On unchanged forest, patches with a tenth of a cloud's opacity marked 394 of 4,160 pixels. With a twentieth or a fifth, they marked none.
