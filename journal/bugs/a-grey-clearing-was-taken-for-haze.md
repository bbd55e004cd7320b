# A grey clearing was taken for haze, and never marked

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing of `change` (model-run).

**How it showed.** Forest was cleared to grey ground with no less near infrared, and no scene had haze. A standing `change` had no data for 25 of 25 clearings in its first period, and no change in its second.

**Cause.** The [rule for thin haze](change-marks-pixels-after-a-mosaic-or-thin-haze.md) asked only that the haze index had risen, and that near infrared had not fallen. Grey ground does that too. The next period counts the hole as seen.

**Fix.** Haze takes every band the same share of the way to a cloud's white. Red gives that share, and green, blue and near infrared must all agree with it, within noise.
Of 19,976 random pairs of made-up colours of forest and bare ground, the old rule hid 1,601 and the new one hides none. Both leave out all 13,083 pairs that white haze took past the threshold. No real scenes were tried.

**Not taken.** A bound on the difference does not part the two, since haze that passes the cloud mask can lower the index of dark forest by about 0.3.

**Tests.** `test_a_change_between_forest_and_grey_ground_is_marked_once` in `tests/imaging/test_change.py`.

**Cost.** Haze or smoke that brightens red but hardly near infrared is marked as a change.

**Still open.** Two scenes cannot tell haze from a real change that has its colour in all four bands. Such a loss is not marked, but [no longer reads as no change](a-hole-in-a-change-counted-as-seen.md) later. See `test_a_loss_with_just_the_colour_of_haze_is_marked` in `tests/known_issues/test_looks.py`.
