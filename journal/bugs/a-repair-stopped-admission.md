# One site's repair stopped all admission

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed.** With `[ground]`, every job was refused while a site was behind with the products that it had lost. For a long history
that is days, though ground control is promised to work while most sites are up.

**Cause.** The [earlier fix](lost-products-behind-new-jobs.md) could keep line time for the copies only by refusing jobs.

**Fix.** While a site is behind, first plans leave `repair_share` of every period on the lines free, in the way that they already left
a share to repairs. It is the same time on all lines, so a copy finds both of its ends free. A job may use the rest, or a second pass.
Closing only that site's line would not do, since the copies need the senders' lines too.

One simulation each, on the tests' fleet with slow lines. A product takes 160 s of a line, a job comes every minute, and a site loses its disk:

| products lost | | the repair took, min | admitted meanwhile | refused meanwhile |
|--:|---|--:|--:|--:|
| 6 | before | 43 | 11 | 32 |
| 6 | after | 49 | 49 | 0 |
| 30 | before | 127 | 21 | 106 |
| 30 | after | 157 | 157 | 0 |

No job was late, and `overfly check` found nothing in any of them.

**Test.** `test_lost_products_come_before_new_jobs_on_a_full_line`.

**Cost.** The repair took 14 and 24% longer, since new jobs have a fifth of the lines. Stations with processors are less use meanwhile.
