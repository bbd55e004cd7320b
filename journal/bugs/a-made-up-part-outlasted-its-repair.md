# A made-up part outlasted its repair

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** A site served a made-up part of a large product after a salvage in the middle of a repair. And two sites that both had such a part failed to mend their copies, though a third had a good one.

**Found by.** The mender of [an earlier bug](repair-served-unchecked-parts.md), reading the code, and then a test in the simulator.

**Cause.** That a part was unchecked stood in a row of its own, which a salvage could lose. A repair always asked the sites in the same order, and took the first answer.

**Fix.** The part's own label says that it is unchecked, and a site that starts with such a part doubts its copy. After a wrong sum, each other site is asked first in turn.

**Test.** `test_a_salvage_that_keeps_a_made_up_part_does_not_make_it_a_checked_one`, and the one after it.

**Cost.** A repair with a wrong sum may fetch its unchecked parts, and read its copy, once for each other site.
