# A job failed although every fragment of its capture was in orbit

**Mechanism.** Products on the ground. **Harm.** Lost data.

**The problem.** Fragments travel one by one, and ground control saw a piece only at a node that had [all of them](../pieces-by-real-bytes.md). Spares can part them: a contact ends,
or a store takes the first fragment and is then full. If the last whole holder was lost, the step was made again. In the two tests below its window had closed, and the job failed.
The same blindness kept strays until their job ended. And a satellite with a whole spare could give up one fragment for three keepers that had only that one, which left a piece whole nowhere but at its maker.

The swarm had not shown the loss, since its outputs were never in fragments. It was found by reading, and staged with satellites that each take one fragment.

**Options.** Only the last was built.

| option | what speaks against it |
|---|---|
| A piece crosses a hop whole or not at all | A piece of hundreds of MB would start again at each contact. A node may not drop what it has logged as stored, either. |
| Offer a piece's spares together, and count only a whole copy | It makes scattering rarer. A route that breaks between two fragments still parts them. |
| Plan repairs from several sources for one piece | The planner, the estimates and the table of holders would all need both numberings. |
| **Report strays, and have them gathered or deleted** | A repair may begin before the piece is whole again, and is then undone like any other whose lost output turns up. |

Strays are deleted only in favour of two whole holders, and a whole holder only in favour of two that come before it by name. So no two orders that cross can leave a byte with fewer than two.

With every output cut in three, the swarm's seeds 60000015 and 60000035 kept a fragment on eight and four satellites for hours without these orders. With them, both hold.

**What it cost.** One field in a report, one order, and `ground/jobs/strays.py`. A job without fragments sends no further message.

**What remains.** Fragments at stations are not gathered, unless they are of the product. Nothing goes back to orbit, so only a station with processors could use them.

**Tests.** `tests/simulation/test_fragments.py`. The swarm's seeds from 200,000,000 on grow every output into two to seven fragments.
