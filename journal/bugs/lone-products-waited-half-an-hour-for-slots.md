# Lone products waited half an hour for slots

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**Found by.** The flood of [copies and slots on full lines](../copies-and-slots-on-full-lines.md).

**How it showed.** After a site was lost, products on fully booked lines had one copy for up to 71 minutes.

**Cause.** A copy took slots only once it was 30 minutes behind its share of the line.

**Fix.** It takes them as soon as its repair is behind, which is after `repair_patience_s`. The table is from the test's fleet with a site that stays down, whose seven lost products need 28 minutes of one line. The wait had spared no job. The flood was not played again, and its copies need about 40 minutes of the lines whatever the wait.

| wait | the last second copy | `link_taken` | late jobs of 52 |
|---|--:|--:|--:|
| 1,800 s, as before | 62 min | 18 | 16 |
| **300 s** | **30 min** | **20** | **13** |
| none | 26 min | 25 | 15 |

**Test.** `test_lost_products_have_two_copies_within_forty_minutes_though_the_lines_are_booked`.
