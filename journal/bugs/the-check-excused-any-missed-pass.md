# The check excused any pass that an erased satellite missed

**Mechanism.** The check and the tests. **Harm.** Other broken promise.

**Found by** independent review of the check (model-run).

**How it showed.** Until an erased satellite had heard its version of the fleet again, its fault excused a job for any planned pass that the record lacked, and for a crosslink that it had cancelled.

**Cause.** The record left an added contact out if an end had not pointed for it. So the check could not tell such a contact from one that was denied, was lost to new orbits or never existed.

**Fix.** The record lists each added contact in `unheard.csv`, under the end that did not point for it. Only a contact that is listed under the erased satellite counts. It may come from a later version than the lost one, or be a booked pass, since word of those travels over the contacts that were forgotten.

**Tests.** `tests/audit/test_forgotten.py`.

**Cost.** One small file in each record. A record without it gets no such excuse.
