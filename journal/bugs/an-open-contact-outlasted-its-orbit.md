# An open contact ran on after new orbits had ended it

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** a review of the code (model-run), as K64.

**How it showed.** A contact that was open when a radio learned of new orbits carried data until its old end.

**Cause.** Radios trimmed only what had not opened. If the plan kept only a later part of an open contact, they stayed up through the gap too.

**Fix.** An open contact ends when the plan now says. If the plan no longer has its beginning, it ends when the new orbits begin, and any later part is a contact of its own.

**Tests.** `test_an_open_contact_ends_when_new_orbits_say_so`, on real radios. It replaces a scenario that could not show the bug: simulated radios follow only the versions of a run, which they have from the start.

**Cost.** If a version reaches two hosts only after it has begun, the later one may log a missed contact.
