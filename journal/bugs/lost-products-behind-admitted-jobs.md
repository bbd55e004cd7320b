# Lost products waited behind admitted jobs

**Mechanism.** Products on the ground. **Harm.** Lost data.

**How it showed.** In the [flood with shared tiles](../shared-tiles.md), 277 products had one copy for up to 3.7 hours after Singapore was lost.

**Cause.** Copies got only idle time, and the share for repairs was kept only from [jobs that came later](a-repair-stopped-admission.md). Urgent readers and
repairs may book all of a line, hours ahead. In the flood's first 55 minutes after the loss, 8 GB of 427 were copied.

**Fix.** A copy that is half an hour behind its share is *pressing*, if a census finds the product at no other site. It then comes before all slots at both ends of the line.
It does so only in the part of each period that new jobs must leave free, so those keep their slots however long the repair lasts. The sender logs `link_taken` for each job that loses a slot.
The check accepted that event only for contacts. For a line it now asks that a named fault had left the product at one site, and that the product then crossed that line.

Keeping a share from every plan was not built. At 15%, it would meet the check's two hours only for about 20 minutes' worth of lost products, and would cost every job.

One simulation each:

| | before | after |
|---|---|---|
| five sites at 40 Mbps, 14 products lost, lines booked for six hours: the last copy | over 6 h | 51 min |
| the same: late jobs, and what the check found | 0, 10 products | 1, nothing |
| the flood: the last of 292 copies | 3.7 h | 80 min |
| the flood: new plans from 2:40 to 3:00 | 575 | 634 |

The flood was stopped at 3:52, so it was not checked, and its late jobs were not counted. It had logged 1,813 `link_taken`.

**Test.** `test_lost_products_take_the_slots_of_jobs_that_have_booked_the_lines_for_hours`.

**Left open.** A product at one site could still wait behind one at two, and a repair could lose its slots again. Both were [fixed later](../copies-and-slots-on-full-lines.md).
