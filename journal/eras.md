# Eras, and the id of a job

## The problem

After an accepted loss a key can be used again while satellites, stations and old disks still hold the forgotten job's
commands, pieces and product. Nothing said which job a thing belonged to, so it was inferred:

- A new job's revisions began at `1 + 10000 * (1 + second of the loss)`. Satellites divided by 10,000 to learn that
  second, and compared it with the time at which they had heard of an end.
- The archive's head listed runs of segments by the time of each loss, and each segment, summary and index row repeated that time.
- `accept-loss` held three kinds of vote among the disks, over digests, over summaries without digests, and over who knew of the later loss.
- A restore had no such mark at all. It ordered two jobs of a key by `submitted_s`, if the logs of one folder told of both.

## What was chosen

An *era* is a number in the records' head. It is 0 at first, and a restore or an accepted loss makes it greater. A job's id is
its key and the era of its admission, since within an era a key is admitted once. Eras are compared and never decoded.

| option for the id | why not |
|---|---|
| a string that replaces the key inside the fleet | Every place that logs, lists or places a product would have to take the key out of it again, which is the decoding that was to go. |
| a random number for each job | It has no order, and a satellite must know which of two commands under one key is the later. It also costs nine bytes for every output that a command names. |
| the seal, which commands and pieces already carry | It has no order either, and an output does not carry it, so two jobs' outputs would be equal in a store. |
| **the key and the era** | chosen. The field is left out when it is 0, so a fleet that has lost nothing sends no byte for it. |

These were argued and not built. A new era's number is at least the Unix time wherever eras may have been forgotten. When only
a part of the archive is given up, the records are whole, and the next number will do.

The name: "history" is a job's own story in the API, and "timeline", "epoch", "branch" and "lineage" are taken too. etcd's
generations stay. They number recoveries that forget nothing, and no job's id may change at those.

**The archive needs no era.** The records already had each segment's digest. With a digest for an empty segment, that alone
says what belongs, so the head lost its lists, and segments and index rows their times.

**No votes.** `accept-loss` goes on from the era of the newest records, and takes what the disks of that era add. If any disk has
an archived job that this leaves out, it refuses and names both sides. Before, a minority was sometimes outvoted and sometimes
not. The operator chooses as before, by moving one side's folders away. An option
that names the era was not added: it would have had to travel in etcd's exchange of statuses, and two fleets in their first era have the same number.

**Nothing decides on the era in the codec's stamp.** It is a copy of the value's own field `era`, and every reader compares that field.
A value without the field belongs to no era: a gauge's reading, a call between sites, or a segment, for which the records' digest vouches.
Nor could the codec refuse an earlier era, since a job, its product and its strays rightly outlive theirs. The stamp is for a reader
that cannot decode the body, such as a later release's migration.

## What it cost

- A minority disk of another fleet, or an own disk that has missed an earlier loss and has a forgotten segment, now costs the operator one more step.
- After the first era, attempts have numbers of 16 digits: see `bugs/restores-and-upgrades-trusted-too-much.md`.
- Format 1 kept no digests. After its upgrade, the copy of a segment that most sites have supplies one.

`ground/records/loss.py` went from 371 lines to 160, `strays.py` from 143 to 105, and `archive.py` from 430 to 391.
`carrying_over.py`, which a restore shares, has 74.

## Wrong guesses

- That a site could set aside at every start whatever the records do not vouch for. If it is the records that are old, those
  segments are what `accept-loss` needs. They now stay until their place is needed, or a later era has ruled them out.
- That any product without a record could be given one in a new era. One of a later era, from a foreign disk, would have been
  copied to other sites, and each of those would then have disputed the next loss.
