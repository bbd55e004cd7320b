# `change` compared a scene with its neighbour

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed** (W11). Where two scenes of one day overlapped, as neighbouring Sentinel-2 tiles do, a felled forest showed no
change.

**Found by.** The review at `3e71279`.

**Cause.** The scene before was simply the second latest that had the pixel.

**Fix.** It must be of an earlier day in UTC than the scene that is shown there, and more than an hour earlier, since an
overflight may cross midnight.

**Test.** `test_a_neighbouring_scene_of_the_same_day_is_not_the_scene_before` in `tests/imaging/test_imagery.py`.

**Cost.** Two scenes of one day are compared only if `--since` names a time between them.
