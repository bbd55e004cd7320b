# A wrong clock failed plug-ins, expired pieces, and dated backups, the trail and links

**Mechanism.** Clocks. **Harm.** Wrong answer.

**Found by.** A review of the code (model-run). Simulations showed the first three cases. Independent testing of the core (model-run) showed the last
on real processes, with a backup that `restore` then refused.

**How it showed, and the fixes.**

| with a wrong clock | now |
|---|---|
| A node whose clock jumped ahead failed a running plug-in, and so its job, as "hours after the deadline". | It goes by the time that has surely come, as expiry does. |
| A leader whose clock had just jumped still signed telecommands. The satellites of its host would take those for proof that their pieces had expired. | It sends none once its clock has stepped. |
| A station judged expiry by its own clock alone. | Nothing expires there while its clock differs from the sites', or just after a pause. |
| A site dated snapshots, links, and the trail's entries for tokens, deletions and expiry. It also refused good links, opened expired ones, and left planned outages out. | It answers those calls with 503, and the client asks another site. |

**Cause.** Only the election, the leader's writes and the order desk asked whether the clock was right.

**Tests.** `test_a_clock_that_jumps_ahead_fails_no_running_plug_in`, the last two in `tests/simulation/test_clocks.py`,
`test_a_site_with_a_wrong_clock_dates_no_backup_change_or_link`, and `test_a_link_is_judged_only_by_a_clock_that_the_site_takes_to_be_right`.

**Cost.** Those calls wait for a second after a site's pause. An expired link costs the site a call.

**What is left.** A site that was only seconds behind [still took those calls](a-slow-clock-judged-links.md). The entry for an accepted loss is dated by the site that recovers, and the
UTC time that `overfly backup` prints by the machine that runs it.
