# The check passed records that break promise 2

**Mechanism.** The check and the tests. **Harm.** Lost data.

**How it showed (L12).** Four hand-made records passed, and so did the runs in which saved data was deleted or left alone.

**Found by.** The review at `3e71279`.

| the hole | the rule now |
|---|---|
| An attempt could give way to one that was itself superseded. | Only attempts that still stand count as its rivals. |
| `saved` was true if each byte had ever had two holders. | A copy that the node knows to be lost does not count. |
| Only a destroyed copy began a wait for a second one. | So does a release, as when a lone piece moves on. |
| A retake was not needed if its reader had ever had a saved output. | An output that was gone before the retake was made does not count. |

Two excuses are gone as well. `921a10a` had excused a holder whose chances all came in the first 90 minutes. And a satellite was excused for
as long as no site led, though it must then act unasked.

**The tests** are the last six in `tests/audit/test_custody.py`. The first of them used to assert the excuse.
`test_a_contact_with_a_lost_peer_is_no_chance` had leant on it too, and now shows both sides of its rule.

**What it then found.** The old system failed the new rules in 5 of 243 seeds, and in the first three hours of the reference day with churn,
each time by a false `saved`. The mended system passed that day, and 958 runs of seeds, which included those five.
The new rule for `saved` at first flagged a node that freed an output at the
very time at which it called it saved, which is sound.

**The cost.** A holder that cannot know of a loss is now at fault if it had three chances and is still alone after three hours.
