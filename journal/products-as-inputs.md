# Products as inputs

**The problem.** A job could read only its own captures. So an order in parts stayed in parts, a new plug-in could not run over what had
been delivered, and two orders could not share a tile. The step `product` now stands for another job's product. That job is the *source*,
and the one with the step its *reader*.

## The choices

| question | chosen | not chosen, and why |
|---|---|---|
| Who plans a reader? | The one search. Each `product` step is placed first, at a site that keeps the product, and counts as data that exists from then on. | A second planner for the ground would be faster, but could not plan a reader with captures of its own, and would need its own repairs. |
| What does the step yield? | A copy, which is the reader's own output. Routes, custody, repairs and the audit then need nothing new. | Reading the product in place saves a write, but every holder, route and check would have to know of a second job. |
| How does a site know that a source is delivered? | It reads the record, and compares the checksum. | Word from the leader costs a command for each step, and is lost with the leader. |
| What keeps a product? | One key, `needed/KEY`, for all its readers. A deletion is refused, and the horizon of expiry names it as spared. | Holding the horizon back would keep everyone's products for one slow reader. |
| May an urgent job move a source? | No, nor a reader. | An exchange must make no job late, and would have to plan the readers again to know. |
| How do the sources reach a site? | In a telecommand of their own. | A new field in every task would change the bytes, and so the timing, of all other jobs. |
| When are an order's parts joined? | The desk submits the join when they have ended. | Submitted with them, it would fail with any one part, and the others would not be joined. |

A source that is under way and held already costs a further reader no read and no write. Each of its new plans, its setbacks and its end cost
the sequencer one small message for each reader. The reader's shard decides whether its plan still holds.

## What it costs

Four hours of 400 jobs were simulated on `kestrel-ground.toml` with the usual churn. They were then played again with each of the 259 mosaics
taken apart: a job for each tile, and a reader that came a minute later, 1,167 jobs in all. Each was delivered on time, and every promise held.

| the 259 mosaics, minutes from the order | p50 | p95 | p99 |
|---|---|---|---|
| as one job | 18.5 | 35.3 | 46.3 |
| as tiles and a reader | 22.6 | 36.5 | 50.3 |
| of that, after the last tile was delivered | 1.9 | 2.3 | 2.7 |

One of those two minutes is `taking_s`, the time that a site is given to read and check an input. The readers needed 22 new plans, and the other jobs 47.

At ten times that rate, 45 minutes of 1,847 tiles and 258 readers filled the lines into the sites. Tiles waited up to six minutes for admission,
so 172 readers came before their sources and were refused. The other 86 followed their last tile by 2.3 minutes at p50 and 6.9 at p95.
No job was late, but 32 tiles were named in `delivery_held_up` though no fault had touched them. The same tiles without readers passed the
check, with 5 such events and not 46. The first slots that were lost had no reader's data near them, and the cause was not found then. It was probably that [delays added up on full lines](copies-and-slots-on-full-lines.md).

## What is left

- A reader is refused if its source has not been admitted yet, so the two cannot be sent in one batch.
- `overfly check` cannot see whose job a source was, since a record's clients have no names. Tests hold that rule.
- A joined `change` lacks the `quality` band of its parts.

## Two wrong answers that a tester found

- `change` over a product marked 30 to 55 of 26,000 pixels of unchanged ground, since a product does not say by which steps it was made, and the baseline must be made alike. Such a job is now refused.
- An order's joined detections had each object on a seam twice. Detections are no longer joined, and each part has its own file.
