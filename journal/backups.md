# Backups

## The problem

The first procedure stopped one control site at a time and copied its folder. A review on real processes found three defects:

1. The backup lacked products that were delivered while it ran. The last site's copy had their records, but the two sites
   that held the products had been copied earlier.
2. A restore revived tokens that had been revoked since.
3. A restore gave other bytes for products that clients had already fetched. Their jobs were under way in the backup, so the
   restored fleet captured them again.

The first is about taking a backup. The other two have one cause: the restored fleet acted as if nothing had happened since.

## Taking one

| option | why not |
|---|---|
| copy the folders, in a cleverer order | no order works, since every site has records and only a share of the products |
| an etcd snapshot and SQLite's backup call | ties a backup to two private formats and their versions, and needs a login on every host |
| stop admitting and delivering meanwhile | the pause grows with the products, which are kept for good |
| **one read of the records, then whatever it names, through the API** | chosen |

This works because all that a snapshot names is immutable: segments, the stories of ended jobs, and products. One
snapshot would be consistent, but as old as the copying is long. So it is repeated until a round finds no new product, five
times at most.

## Restoring

**Where to write.** Uploading into a running, empty fleet would need no copying to hosts. But that fleet would answer 404
and admit old keys until the upload ended, and under `up` its clock would have started from 0. So a restore writes the sites'
disks before anything runs, and gives each a checkpoint of the few records that belong in etcd. At first those were a row in
each site's database, which the site committed before it answered. A site that had lost the row answered 404 meanwhile. As a
checkpoint they are covered by the ordinary recovery, which waits for all sites and takes the newest copy that it can verify.

**Jobs that were under way.** Carrying on saves their captures if the satellites still have them. But the ground cannot know
which of them were delivered after the backup, and a second run has other pixels. They fail, and keep their keys. That also
makes the restore small: no plan or booking is restored, and every job goes straight into the archive.

**Keys admitted after the backup** cannot be known from it. Demanding a new prefix on every key would close the gap, but
would break every client and the keys that Overfly makes itself. Instead, the keys in any surviving event log stay taken, and no
old token works, so no client's retry can arrive before an operator has spoken to it. What is left is printed.

**Tokens.** A list of revocations kept elsewhere could be lost with the fleet. Restoring none by default is always safe.

**Cursors** were etcd's revisions, which start again from 1. A watcher with an old cursor would have missed every change, with no
error. etcd 3.4 cannot raise its revision, so the archive's head has a base that is added to it. The base is the wall
clock in microseconds, because the backup's own last cursor is below those that were handed out after it.

## How long it takes

One run, on a machine that was busy with other work: five sites on loopback, and a made-up archive of 9,002 delivered jobs with
products of 30 KB. A backup took 272 s, since it fetches one product at a time, and 30 s with `--reuse`. Verifying took 5 s, and
restoring 29 s.

## What was given up

One site's old folder could be put into a running fleet to bring back a lost product or segment. A backup is now restored
only as a whole, so that takes a restart and new tokens, and after a lost segment it loses the products since the backup.
