# A repair served parts that it had yet to check

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** A station made up a piece of a large product while a site was mending its copy, or making a new one. The site took the piece for a part,
and gave it to clients until it had summed the whole copy.

**Found by.** The mender of [an earlier bug](made-up-pieces-changed-a-product.md), reading the code.

**Cause.** A part was held only against its own CRC, which came with it. A sum that was wrong also had every part fetched again, so a lie could replace good ones.
And the sum of loose pieces still counted after one of them had been replaced.

**Fix.** A part that a repair brings is noted as unchecked, in the same write. No client gets it, or any part of a copy that has no entry, until the whole has matched the SHA-256.
The copy's other parts are served as before, and a wrong sum replaces only the unchecked ones. A sum of loose pieces counts only for the very pieces that went into it.

**Test.** `test_a_piece_that_is_made_up_during_a_repair_is_never_served`, and the one after it.

**Cost.** One more row for each part while it is being repaired. Until the repair ends, a download takes that part from another site, or gets 503 if none has it checked.
