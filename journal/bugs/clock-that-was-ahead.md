# A site whose clock had been ahead failed jobs after it was put right

**Mechanism.** Clocks. **Harm.** Security hole, crash or hang.

**How it showed (C16).** A site started with its clock a day ahead, and was restarted with the right time, as the guide says. Most jobs
of the next hours failed.

**Found by.** The review at `3e71279`.

**Cause.** The leader kept the time at which that site said it had started. Everything that the site confirmed before then looked older
than a restart, and did not count.

**Fix.** A heartbeat bears the sender's time. A station takes nothing from another whose clock is well ahead of its own, until a
heartbeat shows that it no longer is. The site with the wrong clock is then in touch with nobody.

**Test.** `test_a_site_that_started_with_its_clock_ahead_leaves_no_harm_once_it_is_put_right`, in `tests/simulation/test_partial_cuts.py`.

**A bug in the fix.** A plain station sends its heartbeats only to the leader. A site that had shut one out, and then lost the lead, never
saw it put right, and dropped the pieces that it forwarded until its own restart. A site now forgets what it knew of plain stations'
clocks when another leads: `test_a_site_that_no_longer_leads_hears_a_plain_station_whose_clock_was_put_right`.

Nor did the fix keep such a site from leading. If the whole fleet started, and the last leader had the wrong clock, it won before the
others' heartbeats had said that they did not hear it. A site now compares their times with its own, and does not stand while it is far
ahead of most: `test_the_last_leader_is_not_elected_if_all_restart_and_its_clock_is_ahead`.

**Cost.** A new field in the heartbeat. A station whose clock is out by more than 10 mission seconds, and more than a second of wall time,
counts as down.
