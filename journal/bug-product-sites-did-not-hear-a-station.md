# A job failed because its two product sites did not hear the station that had its product

**How it showed.** Two sites dropped the connections that one plain station opened to them. Of 24 jobs that landed there, the 7 with just those product sites failed four hours after their deadline.

**Found by.** A tester of one-way cuts, on real processes.

**Cause.** The station heard both sites, and so went on sending to them alone. Nothing tells a plain station who does not hear it.

**Fix.** If no site has gained a piece for 5 s of wall time, the leader has the pieces sent to itself too. It hears the station, and passes them on.

**Test.** `test_a_product_is_delivered_though_its_two_sites_do_not_hear_the_station_that_has_it`.

**Cost.** The leader's site may then hold a third copy for a while. `Resend.sites` now counts where lines are not limited, and an earlier leader fills it with the usual two. Fleets with `[ground]` are as before.
