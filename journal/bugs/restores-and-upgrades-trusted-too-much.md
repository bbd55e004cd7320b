# Restores and upgrades trusted too much

**Mechanism.** Backup and restore. **Harm.** Lost data.

A second reading of eras, migrations and `restore --disks` compared each removed test with the fault that it had staged. It found these.

| fault | what happened | the fix |
|---|---|---|
| A foreign folder under `up` | Its jobs were merged into the restored fleet. If that fleet had ever been restored, its era was the later, and its jobs took keys from the backup's. | A fleet has an id, which its sites' folders and its backups name. A restore under `up` inherits it. |
| Two ended jobs of one id, neither in the backup | The first folder won. | The restore refuses, and names both. |
| A damaged database | Eight wrong bytes in its header hid all its products, and the restore went on with a warning. | It is salvaged on a copy. Files of blobs are linked, so that takes room for the database only. |
| A read error | It counted as damage, and freed the keys that only that folder had. | It stops the restore, as one in a log does. |
| `--events` with a whole data folder | Jobs were failed although their products were there. | The restore says so, and points to `--disks`. To have the two options restore alike was tried, and [broke a promise](../checks-under-faults.md). |
| A foreign archive at an upgrade from format 1 | Each site took digests from its own disk, so the newest records could vouch for another fleet's jobs. | The digest is that of the copy which most sites have. A tie counts as a lost segment. |
| An upgrade with a job under way whose key a loss had freed | Both jobs became of the first era, and the new one was delivered with the forgotten one's product. | Nothing from before a job's first plan counts as its own. |
| A reused key in the event log | One key, step and attempt named two executions. | A job's first plan has the number `1 + era * 1,000,000`. |

## Options for the attempts

| option | verdict |
|---|---|
| an `era` in every event about an output | The log's format says that key, step and attempt suffice, and its readers go by that. |
| a larger number in the log only | It would cost nothing on the radio. But a delivery's `attempts` in the API would no longer be found in the log. |
| go on from the greatest attempt so far | After a loss nobody knows it. |
| **begin each era's plans beyond all earlier ones** | chosen. No code takes an era from a number. `explain` and the console count from the job's first plan. |

After a restore or an accepted loss, each attempt in a message takes nine bytes in place of one. A fleet that has lost nothing pays nothing.

## Options for telling a foreign folder

These were argued and not built. An id in the job records is lost just when it is needed. Asking that a folder share a job with the
backup refuses the fleet's own folders after a loss of all sites.

## What is left

A backup in format 1 or 2 names no fleet, so only a clash of jobs shows a foreign folder beside it. If a key was used again between such a backup and
the upgrade, the restore takes the two jobs for two fleets', and refuses.
