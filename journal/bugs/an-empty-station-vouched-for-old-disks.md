# An empty station vouched for old disks

**Mechanism.** Disks and job records. **Harm.** Wrong answer.

**Found by** a review of the journal (model-run), as K10 to K12. [The first fix](old-disks-raised-no-alarm.md) had left these open.

**How it showed.** All control sites started on disks from before a job, and the plain stations that answered had lost theirs. The job answered 404.
A new first token had the same effect with sound stations, since the key that seals marks follows from it.

**Cause.** Any answer of a plain station ended the sites' wait, even one without a mark that they could verify.

**Fix.** Once any site's disk has served, only a genuine mark ends the wait. A site notes the key under which it serves, and at its next start it verifies marks with that key too.
So a new token needs no operator, and the old key is forgotten at the start after that. A station keeps its mark in two files with a checksum, so that one damaged file does not stop a fleet.

**Tests.** `test_a_station_that_is_heard_only_after_the_recovery_stops_the_sites` and `test_a_new_first_token_hides_no_old_disks_and_keeps_no_sound_ones_waiting`.
The first of them, and `test_a_replaced_site_never_founds_and_old_disks_bring_all_back`, had relied on the bug to start. An operator now lets them go on.
So does one in the damage campaign, in just those rounds that erase its only plain station and restart all sites.

**Cost.** If all sites restart while every plain station is down or empty, they wait for `overfly accept-loss`, which gives nothing up. A station writes two small files for each mark, and not one.

## What the first fix got wrong

Independent testing of the fix (model-run) found two faults in "once any site's disk has served". A fleet whose only plain station was replaced in a stop waited for a mark that no station could have.
And sites that went back to the folders of a restore, with a new token, counted as never having served. The question is whether a station of today's fleet should have a mark.
So a site notes with whom it leaves marks, and a mark that it cannot verify counts as a yes too: `test_only_a_station_that_was_in_the_fleet_is_expected_to_have_a_mark`
and `test_a_mark_that_cannot_be_verified_shows_that_the_fleet_has_served`.

## What nothing can tell

If no plain station was told of a change, the sites read the same bytes after a rollback as after a sound restart. That is so in a fleet without plain stations, for what was acknowledged
while none answered, and for a delivery of the last quarter of a second. It is also so while the only station that answers was itself away or rolled back.
To wait for an operator at every start would break the promise that a killed fleet goes on by itself. To wait for a witness before each answer would break the one that most sites are enough.
`test_old_disks_deny_no_job_of_which_no_witness_was_told` is the expected failure.
