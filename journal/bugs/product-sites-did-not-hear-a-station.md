# A job failed because its two product sites did not hear the station that had its product

**Mechanism.** Products on the ground. **Harm.** Other broken promise.

**How it showed.** Two sites dropped the connections that one plain station opened to them. Of 24 jobs that landed there, the 7 with just those product sites failed four hours after their deadline.

**Found by.** A tester of one-way cuts, on real processes.

**Cause.** The station heard both sites, and so went on sending to them alone. Nothing tells a plain station who does not hear it.

**Fix.** If no site has gained a piece for 5 s of wall time, the leader has the pieces sent to itself too. It hears the station, and passes them on.
With `[ground]`, where repair after repair chose the same two sites, it also waits 600 s of mission time, and the pieces go in the lines' idle time.

**Test.** `test_a_product_is_delivered_though_its_two_sites_do_not_hear_the_station_that_has_it`, `test_a_product_is_delivered_over_limited_lines_though_its_two_sites_do_not_hear_its_station`.

**Cost.** The leader's site may then hold a third copy for a while. `Resend.sites` now counts where lines are not limited, and an earlier leader fills it with the usual two. With `[ground]`, a repaired job's product that only waits long for its slots takes idle time on the lines as well.
