# What the check still lets through (open)

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** independent review of the check (model-run).

**Healthy sites beside a faulty node (K96).** A failure that excuses a job may also name any control site. A site whose call to the records gets no answer names them all, since a short partition leaves no other trace. A busy host has the same effect with no fault in the record, so a stricter rule would reject true runs of real processes. One named node must still have had a fault that overlapped something of the job's.

**A paused sender's piece (K98).** The record does not say when a piece began to cross: see [paused senders](../paused-senders.md).

**Tests.** `tests/known_issues/test_lenient_check.py`.

**No bug: the swarm's ledger after a refit.** It follows only the size of a store. Every other resource that a refit changes serves one reservation at a time, and the leader numbers those as before too. The check holds contacts, captures and steps to the hardware of their time, which `tests/audit/test_refits.py` shows.

**No bug: an overstated `Overfly-Waited`.** The header is the client's word for its first submission, from which `not_before_s` counts. To overstate it gives the start that a smaller `not_before_s` would, and none before the job came: see `test_to_overstate_a_wait_is_only_to_ask_for_an_earlier_start`.
