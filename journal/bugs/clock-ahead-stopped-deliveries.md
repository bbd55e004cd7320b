# A leader whose clock was ahead delivered nothing

**Mechanism.** Clocks. **Harm.** Security hole, crash or hang.

**How it showed (C15).** At speed 3, with the leader's clock 0.6 s ahead, no job was delivered. The guide allows two mission seconds.

**Found by.** The review at `3e71279`.

**Cause.** A site's confirmation counted for half a second of wall time, from a date by that site's own clock.

**Fix.** It counts for at least the two seconds by which clocks may differ, and a quarter of a second of wall time besides.

**Test.** `test_a_confirmation_counts_though_the_clock_of_its_site_is_behind`.

**Cost.** Below speed 8 a confirmation may be older than before: 2.25 s at speed 1. It still does not count if its site is known to have restarted since.
