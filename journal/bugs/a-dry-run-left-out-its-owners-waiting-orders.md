# A dry run left out its owner's waiting orders

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**How it showed.** Beside two standing orders that shared its quota, an order was quoted at 30 minutes and took 67.

**Found by.** A review of the project's own records (model-run).

**Cause.** A rehearsal planned its parts beside the admitted jobs alone.

**Fix.** If some parts must wait, the owner's waiting orders and coming periods are rehearsed too. An order that fits at once costs no more than before.

The first try gave each rival its own rhythm of rounds, and still quoted 30 minutes: which order first finds freed room is a matter of seconds. So every rival now goes first in each round. The same case is quoted at 76 minutes, and takes 47 or 67, depending on those seconds.

**What is left.** Other analysts' waiting parts are not counted, since a rehearsal has one owner. At most 16 waiting orders are, and 12 periods each of 16 standing ones. The rivals' dry runs count towards the minute after which a quote ends.

**Test.** `tests/simulation/test_rivals.py`.
