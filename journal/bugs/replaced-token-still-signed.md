# A first token that had been replaced could still sign warrants, seals and marks

**How it showed** (K45). After `overfly up --new-token`, the keys of the control sites were those of the old token.

**Found by.** A review of the code and its documents (model-run).

**Cause.** What had been signed had to stay good, so the folder kept the old token as its secret.

**Fix.** The keys follow from the present token. At the change all nodes are stopped, so the launcher lists the genuine warrants, seals and marks on
their disks, and only those hold under the old key. Commands are sealed anew when they are sent. A folder that has kept an old token is treated so at
its next start.

**What is left.** In a cluster nobody sees all disks. A site there takes marks under its last key until it starts once more, since a forged one cannot
be told from one that proves a loss. A member with new credentials and the old token can so stop the sites. `tests/known_issues/test_security.py`
shows that.

**Test.** `tests/runtime/test_new_token.py`.

**Cost.** `state.json` has a hash for each thing that is endorsed. A piece or mark that only an unreadable or absent disk has at the change no longer
counts.
