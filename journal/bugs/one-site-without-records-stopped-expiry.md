# One site without the records stopped expiry and archiving

**Mechanism.** The object store and expiry. **Harm.** Other broken promise.

**Found by.** Independent testing of the core (model-run).

**How it showed.** With Raft's port blocked at one site, nothing expired anywhere.

**Cause.** The site that does both was chosen by heartbeats alone, and a segment waited for every site that was heard.

**Fix.** A site's heartbeats say when it has failed three times in a row to read the records. It is then passed over. A segment still needs most sites.

**Tests.** `test_a_site_without_the_records_stops_no_expiry_and_no_archiving`.

**Cost.** Heartbeats have a field.
