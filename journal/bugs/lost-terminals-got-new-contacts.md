# Lost terminals got new contacts

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run).

**How it showed.** Twelve satellites lost their terminals, a station was announced for the next day, and new orbits came. Then 16 pieces crossed links of those satellites.

**Cause.** Mending held contacts only to the last hardware, from the last change of nodes on. Since a version may begin before an earlier one, it could add contacts before that time.

**Fix.** Each contact is held to the hardware of its own time.
A second mistake had partly hidden this one. While a change was pending, added links were held to a satellite's one antenna, and so used only its first terminal. They now use all.

**Tests.** `test_lost_terminals_get_no_contacts_from_orbits_that_begin_before_a_later_change`, and the one after it.

**Cost.** None is known.
