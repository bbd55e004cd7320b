# The same unexplained incidents were logged hundreds of times

**Mechanism.** The console and reports. **Harm.** Other broken promise.

**How it showed.** On an overloaded host, a leader logged the same ended `unexplained` incidents over and over.

**Found by.** A run on real processes. Its log was not kept, so the cause below is the one that a test reproduces.

**Cause.** A setback was added to every incident about one of its nodes since the job was submitted, and each was logged again with that job. An `unexplained` incident took it too, though it explains
nothing. So 100 setbacks with three such incidents made 300 events.

**Fix.** A setback goes to an `unexplained` incident only if there is no other, and then to one alone. That one is still logged again as it gains jobs, since each event names only the new ones.

**Test.** `test_a_setback_is_logged_with_one_unexplained_incident_at_most`.

**Cost.** `overfly incidents --job` lists fewer of them.
