# A restore trusted the logs, and left the disks behind

**Mechanism.** Backup and restore. **Harm.** Lost data.

## The problem

A restore learned of later jobs only from event logs, which are not synced unless `--sync-events` is given. After a power cut the
latest acknowledged keys could therefore be free again, although the folder that the operator had named held synced job records.
Every product that was delivered after the backup was given up too, although it lay intact in that same folder.

In the stored example of format 2, two jobs were acknowledged after the backup. With their lines taken out of the logs, the
restore of `e5623a60` knew of neither. It now keeps both keys.

## The fix

`backup/survivors.py` reads each surviving folder's archive, copies of the records, products and pieces, and writes nothing there. Each source
yields *mentions* of jobs, and the fullest mention of a key's latest era counts. The logs are one more source, and the weakest.
A product is put together part by part from all the disks, or from its pieces, and counts only if it matches its checksum.

| option | why not |
|---|---|
| sync the logs by default | It costs a sync for each event at every node, and brings no product back. |
| start the old folders and run `accept-loss` | It needs every site, changes the disks, and cannot use the backup. |
| let `--events` deliver later jobs whenever it finds disks | It is promised that a job under way in the backup is then failed, and scripts rely on that. |
| **`--disks` restores later endings, and `--events` reads the same disks for keys and product files** | chosen |

A folder that is damaged does not stop a restore, since damage is why one is run. It is named in the output. A folder that cannot be listed still stops it.

## What it cost

The restore holds the record of every job in the backup in memory, and the packed history of every later one. Each product from
a disk is written once more, to a file, before it goes to its two sites. Reading the disks takes 308 lines, and with [eras](../eras.md) the reader
of the logs went from 232 lines to 94, besides 100 for the search of folders, which both now share.
