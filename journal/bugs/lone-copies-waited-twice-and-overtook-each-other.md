# A lost site's products waited twice for their slots, and overtook each other

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** On lines that jobs had booked for hours, seven products that need four minutes each had one copy for 20 to 30 minutes after a site was lost.

**Found by.** The expected failure that [the work on full lines](../copies-and-slots-on-full-lines.md) had left.

**Cause.** The guess had been that a site fetches one product at a time. That costs nothing, since one copy fills its line. A trace showed two other causes.
A copy that stood still was overdue only after its own time on the line and then the patience, which made ten minutes in place of five.
And a sender served the latest of its pressing copies first, so one that lacked two seconds waited for four minutes.

**Fix.** A copy's own time counts towards the patience, and the pressing copy that is nearest its end goes first.
With those two, a site no longer counted as behind between one copy and the next, and jobs were repaired into the time that it would take. So a site that is behind now stays so until it has caught up.

| the site that is lost has | first second copy, s | last, s | mean, s | `link_taken` |
|---|--:|--:|--:|--:|
| seven products, before | 1,189 | 1,806 | 1,509 | 20 |
| with the first change | 666 | 1,803 | 1,178 | 27 |
| with both | 666 | 1,562 | 1,109 | 25 |
| with all three | 666 | 1,526 | 1,088 | 25 |
| six products, with all three | 556 | 1,550 | 1,004 | 21 |
| five products, with all three | 666 | 1,825 | 1,216 | 19 |

Each row is one simulated run.

**Cost.** Jobs lose their slots five minutes sooner, where products are that large for the lines. With small products the first change does next to nothing, and the third takes slots for longer. The flood was not played again.

**What is left.** The rest is the time to notice the loss, `repair_patience_s`, the copies' own time on the lines, and the fifth of that time which `repair_share` leaves to jobs. In the last row three products belong at one site, and the jobs' eight minutes fall among them.

**Test.** `test_every_product_has_two_copies_half_an_hour_after_a_site_is_lost`, and `test_a_pressing_copy_that_is_nearly_whole_gives_way_to_no_later_one`.
