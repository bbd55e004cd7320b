# A plan used a contact that opened during a planned outage

**Mechanism.** Schedules and outages. **Harm.** Other broken promise.

**How it showed** (B5). A job whose commands were held back was booked on a satellite from 8,280 s, though that was out until
8,321 s.

**Found by.** The fault check, by its rule `outages`, in the review at `3e71279`.

**Cause.** Outages were held against a plan only from when its commands leave. A command may use a contact that opened minutes
before that.

**Fix.** Both ends of a contact are needed from when it opens.

**Test.** `test_commands_that_are_held_back_use_no_contact_that_opened_during_an_outage` in `tests/simulation/test_outages.py`.

**Cost.** A node may be left out of plans for the length of one contact after its outage.
