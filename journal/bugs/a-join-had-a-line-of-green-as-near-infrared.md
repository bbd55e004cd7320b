# A joined picture had a line of green as near infrared

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** No part had such a pixel, but the join had a column of them along a tile that lacks the band.

**Found by.** Independent testing of the fixes to stated pixels (model-run).

**Cause.** Reading a part put green back into a box on the part's grid. Writing the join emptied a box on the join's grid, and the two differ by a pixel.

**Fix.** A join copies which pixels were not measured, just as it copies their values. Other built-in steps blended green over that edge too, so each of them resamples the marks of those pixels as well.
At first only a job's last step did, and two steps in a row still blended green in. The marks now pass from one step to the next.

**Test.** `test_a_join_has_just_the_near_infrared_of_its_parts` and `test_two_steps_on_products_blend_no_green_in`.
