# A late removal left etcd a voter short

**Mechanism.** Disks and job records. **Harm.** Lost data.

**Found by.** The argument for safety in `runtime/etcd/rules.py`, which named the gap. It has never been seen in a run.

**How it showed.** A site could be frozen between reading the membership and removing a member. If another leader had removed a different voter meanwhile, the late removal left one too few, and writes were acknowledged on too few disks for a tenth of a second.

**Cause.** etcd cannot make a removal conditional.

**Fix.** A site first marks the member as leaving, then reads all the marks, and removes a voter only if enough unmarked ones stay. A mark is a lease. A key would have changed the revisions by which the sites follow the log, and a second peer URL would have made joins fail. A removal costs three more entries in etcd's log. A mark lies in etcd's database, which has no checksums, so damage there can bring back the old gap or replace a healthy member.

**Test.** `test_late_removals.py` freezes the site before each of its calls, against a model of etcd's membership.
