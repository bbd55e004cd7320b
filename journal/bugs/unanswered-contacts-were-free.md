# The check counted no energy for a contact that only one end pointed for

**Mechanism.** Planning and repair. **Harm.** Other broken promise.

**How it showed** (B24). If one end of a crosslink missed or forgot its cancellation, that end pointed and paid. `contacts.csv` had no row, so
`overfly check` gave its battery too much. The same held for a booked pass of which only the satellite had word.

**Found by.** The review at `3e71279`.

**Cause.** A row stands for two ends, and the record had no way to name one.

**Fix.** Such contacts go into `unanswered.csv`, and the check charges each to the end that pointed. A row in `contacts.csv` would be wrong:
it would charge the end that saved the energy, and let data cross a link that never came up.

**Tests.** `test_a_link_that_one_end_has_forgotten_is_paid_for_by_that_end` in `tests/simulation/test_cancelled_links.py`, and
`test_a_contact_that_only_one_end_pointed_for_drains_that_end` in `tests/audit/test_flight.py`.

**Cost.** A record has one more file. An older record without it is checked as before.
