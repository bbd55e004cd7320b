# Refusals for the night, and for a full overflight, gave advice that could not help

**Mechanism.** Planning and repair. **Harm.** Wrong answer.

**Found by** independent testing of the console (model-run).

**How it showed.** A window at night "opens after the job's deadline", and in the polar night "no satellite can be commanded in time". Parts for which one overflight had no room were told to take a later one.

**Cause.** No cause stood for a lack of daylight. And a part that waited for room was tried again after its overflight, and that last refusal replaced the true one.

**Fix.** `NoDaylight` is a cause. A part that names an opportunity keeps the reason for which it waited.

**Test.** The last three tests of `tests/simulation/test_console_facts.py`.
