# `change` of a before and an after showed older changes where either had a hole

**Mechanism.** Imaging. **Harm.** Wrong answer.

**How it showed.** Two captures of one tile, hours apart. The later one was 70% cloud, yet the product had no hole, and 5% of it was marked as changed. Those were the changes of the month before the earlier capture.

**Found by.** A tester of products, on real processes.

**Cause.** At each pixel, `change` took the last input with data as the after, and past imagery if no other had data. It could not tell a hole from ground outside an input.

**Fix.** Where two inputs hold different captures of the same ground, past imagery is not used. Neighbouring tiles, which share only an edge, are as before.

**Test.** `test_change_of_two_captures_has_a_hole_where_either_has_one`.

**Cost.** Such products have holes, and other bytes than an earlier release makes, so `overfly check` must be of the release that ran them. Of three or more captures, the last two with data at a pixel are still compared.

**An input that is no picture.** A tester of that fix found that `change` still looked back if the before or the after had another measure, such as NDVI,
since that input was left out before the captures were counted. They are now counted first, so the result is empty:
`test_change_of_two_captures_does_not_look_back_where_one_is_no_picture`.
