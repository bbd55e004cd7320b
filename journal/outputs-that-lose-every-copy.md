# Saved outputs that lose every copy, traced again

**The question.** Earlier records left three things untraced: a product with one copy for 3.4 hours, two saved outputs that a main job lost, and saved pieces with one holder for hours after a mass failure.

**The product.** That was seed 23104355. Its two causes have been mended since: [a lost message held up all repairs](bugs/one-product-at-a-time.md), and [the check counted hours without a second station](bugs/second-copy-without-a-second-station.md).

**The main job.** The record with the two lost outputs was not kept, so they cannot be traced. In one whole reference day on real processes at `295d0056`, no saved output lost every copy.
A lost second copy was made again after 7 minutes at the median, 15 at p95 and 26 at most. One more piece had a single holder for 36 minutes, until it was needed no more.
A second erasure within such a time still takes both holders, as [it did in a simulated day](custody.md#outputs-that-lost-every-copy). The step then runs again.

**After a mass failure.** Twelve overloaded seeds of the swarm were played: 3619319, 13619319, 1000100 to 1000105 and 3000100 to 3000103. Every check held.
They lost 53 saved outputs, 42 of them in the first two seeds. In all but one, the last two holders were erased within eleven minutes of each other.
The longest time with one holder was 102 minutes. Two seeds were traced further:

| seed, and the last holder | minutes alone | contacts that worked | with room at the peer |
|---|--:|--:|--:|
| 3619319, `s-034` | 86 | 6 | 2 |
| 3619319, `s-000` | 84 | 21 | 3 |
| 3619319, `s-029` | 78 | 6 | 2 |
| 3619319, `s-007` | 73 | 4 | 1 |
| 1000102, `s-009` | 67 | 9 | 1 |
| 1000102, `s-011` | 65 | 5 | 0 |

In those 84 minutes `s-000` sent 23 GB, of the 31 GB that its contacts could carry. So the pieces wait for contacts and for room, and little is left to gain by their order. A sixth of what it sent were pieces that it had sent before.

**What would shorten it.** A third copy of every saved piece would, at half as much storage and link time again. So would deleting other jobs' saved data to make room, which promise 2 forbids. Neither was built.
It stays open, and `tests/known_issues/test_lone_for_hours.py` shows it.
