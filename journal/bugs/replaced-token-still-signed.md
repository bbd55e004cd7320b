# A first token that had been replaced could still sign warrants, seals and marks

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed** (K45). After `overfly up --new-token`, the keys of the control sites were those of the old token.

**Found by.** A review of the code and its documents (model-run).

**Cause.** What had been signed had to stay good, so the folder kept the old token as its secret.

**Fix.** The keys follow from the present token. At the change all nodes are stopped, so the launcher lists the genuine warrants, seals and marks on
their disks, and only those hold under the old key. Commands are sealed anew when they are sent. A folder that has kept an old token is treated so at
its next start.

**In a cluster** nobody sees all disks. At first a site took any mark under its last key until it started once more, so a member with the old token could
stop the sites. Such a mark now counts only if the site's records have it, or a site's own disk shows it. It can so vouch for records, but prove no loss.
Old disks are still found at the start, because no plain station vouches for them, or most doubt them.

**Tests.** `tests/runtime/test_new_token.py`, `test_marks_under_a_replaced_key_keep_sites_waiting_if_any_station_has_a_later_one`, and
`test_a_new_first_token_hides_no_old_disks_and_keeps_no_sound_ones_waiting`.

**Cost.** `state.json` has a hash for each thing that is endorsed. A piece or mark that only an unreadable or absent disk has at the change no longer
counts. If most sites of a cluster are rolled back in the very stop that replaces the token, no satellite, and no minority of the plain stations
against one that vouches, can show that.

**Undone in part.** Starting sites waited only if most plain stations doubted their records. Independent testing of that fix (model-run) then had sites on old disks serve a revoked token, since one of two stations had been down. One doubter now holds them. A station that forges a mark with the old token looks just the same, so it can hold that one start too.

`test_a_station_with_a_replaced_first_token_keeps_no_site_waiting` shows that, as an expected failure. It is the lesser harm: the sites wait and say so, where
they would otherwise serve old records. Only a key for the marks that does not follow from the first token could remove it.
