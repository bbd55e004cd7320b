# The repeat of an old order was answered 409

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** A STAPI order that version 0.1.0 had admitted was sent again after a restore or an upgrade, and its key was "taken by a different job".

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** The same order now makes other steps, which are clipped and ask for daylight.

**Fix.** An order without stored dates is also compared with the steps that 0.1.0 made.

**Test.** `test_an_order_of_the_first_release_is_known_when_it_comes_again`.

**Cost.** Such an old job kept no outline, so another polygon with the very same tiles passes for it. That breaks no promise: 0.1.0 made the very same job of both polygons, and
its product covers those tiles whole.
