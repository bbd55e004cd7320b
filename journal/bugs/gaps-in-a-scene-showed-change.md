# Gaps in a scene showed change

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** a trial of random scenes, while [the holes among roofs](roofs-showed-an-old-change.md) were mended.

**How it showed.** Two equal scenes of small fields each had no data on 30% of their ground, as a provider's cloud mask leaves. `change` marked 4 to 38% of its pixels.

**Cause.** A pixel is a mean of the ground for which its scene has data. On the edge of a gap, the two scenes' means were of different fields.

**Fix.** `imaging/scenes/pairs.py` reads both scenes finely, and takes such a pixel's difference from the ground that both show. If that is under half of the pixel, it has no data. Two captures of one job go the same way wherever they would be marked.

**Failed attempts.** Leaving out only the gaps still marked up to 9%, since resampling also shifts the fine pixels beside a gap. A margin of one fine pixel left one mark in 3,019 pixels. It is two now.

**Tests.** `test_gaps_in_either_scene_mark_no_unchanged_fields` and `test_a_felling_is_marked_between_the_gaps_of_two_scenes` in `tests/imaging/test_change.py`.

**Cost.** Two more fine readings for each pair of scenes and each grid. The edges of an earlier scene and of its gaps can leave a line of holes, and a standing order does not make up for a change that fell in them. It [does](a-hole-in-a-change-counted-as-seen.md) for the gaps of the captured scene.
