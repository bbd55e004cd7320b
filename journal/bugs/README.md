# What the bugs taught

[Each bug has a page](index-of-bugs.md): how it showed, its cause, the fix, its test, and what the fix cost. Most are of a few kinds.

**What is inferred will be inferred wrongly.** Which fleet a disk belongs to, which of two jobs is the later, and whether a client has waited were all worked out from times,
votes or words. Each guess needed another for its exceptions, as when [a foreign loss outvoted the archive](a-foreign-loss-outvoted-the-archive.md).
They stopped when the facts [became fields](../eras.md).

**A fact with several owners has several values.** Four classes each decided who holds a piece, so [a lost copy counted as saved](saved-counted-a-lost-copy.md).
Now [one table](../one-table-of-holders.md) says so.

**Unreadable is neither damaged nor absent.** Code that deleted what it could not read [made lasting damage of errors that passed](read-errors-lost-the-records.md).
Likewise a copy counts only once it has been [synced](failed-sync-counted-after-a-restart.md) and [read back](a-first-copy-was-not-read-back.md).

**Slow is not dead, and overload feeds itself.** A late answer caused a repeat, a repair or an election, and those made the next answer later:
see [bursts](bursts.md), [doubts that bred requests](doubts-bred-requests.md) and [four leaders in a row](change-of-leader-at-ten-times.md). Work for each job must not grow while a node is behind.

**A process can stop between any two lines.** A [deposed leader deleted data](deposed-leader-deleted-data.md), and a frozen node [stored what had lain in its socket](stored-long-after-a-pause.md).
Whatever cannot be undone needs a fence just before it.

**A heuristic invites the next.** Each rule that [told cloud from bright ground](bright-ground-showed-an-old-change.md) marked something else as change, until `change` became
[a plain difference](../change.md). Inputs are the same: take [what a file states](scenes-were-misread.md), and refuse what it leaves open.

**A reason is an answer too.** Many refusals were right and [named the wrong cause](kept-capacity-blamed.md). Decide on types, and [make the words last](refusals-known-by-their-words.md).

**The check has bugs as well.** It [missed lost copies](check-missed-lost-copies.md) and [accepted wide excuses](wide-excuses.md). Each rule needs a test in which it must fail.

**Size is an input.** No test had run over a thousand nodes from one launcher, and [it could not](../ten-times-on-real-processes.md).

Of the first 295 bugs, 68 were found by testing or following up another fix. When a fix needs a fix, a concept is missing.
