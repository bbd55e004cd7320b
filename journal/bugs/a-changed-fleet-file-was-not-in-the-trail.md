# A change of the fleet file between starts was not in the audit trail

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K71.

**How it showed.** Other links, hardware or tuning came with a start, and the trail said nothing.

**Cause.** Only calls made entries.

**Fix.** A leader whose file differs from the [recorded one](a-stop-went-unnoticed.md) writes a `fleet_changed` entry by `(fleet file)`, with the keys that differ, in the same commit as the new record.

**Tests.** `test_each_change_of_the_file_between_starts_is_in_the_trail_once`.

**Cost.** One write for each change. While hosts are tuned one at a time, the trail follows the file of whichever site leads.
