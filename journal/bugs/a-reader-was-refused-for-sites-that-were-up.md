# A reader was refused for sites that were up

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**Found by.** A review of the design (model-run).

**How it showed.** All satellites were down. A job that only read a delivered product was refused, since too few sites were said to be up. All five were.

**Cause.** A station that misses pass after pass is suspected, and every plan kept off suspected nodes.

**Fix.** That suspicion is of a station's antennas, so it does not count for a job without captures, neither in its plan nor in the estimate of its progress. With only the first, such jobs were admitted and then failed. A station that is heard also gets its commands.

**Tests.** `test_a_delivered_product_is_read_while_every_satellite_is_down`.
