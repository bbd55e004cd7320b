# One door for old data

**The problem.** Fifteen modules knew something of an earlier version. A folder in format 1 was refused while any satellite held an output, so an upgrade
needed a drained fleet. Format 3 puts a stamp on every stored value, so every label and every job record of formats 1 and 2 has to change.

**The choice.** `runtime/migrations` rewrites a folder in place when it is first started. Each step tells by the value itself whether that is old, and replaces it atomically.
So there is no journal of the migration to keep, and the same code serves a crash, a node's folder that is put back from before the upgrade, and rows
that a salvage recovers from a bad sector weeks later. The launcher runs it for all its nodes, and each node again when it starts, which then costs one row and a few bytes of a file.

| option | verdict |
|---|---|
| rewrite in place, value by value | chosen: it reads no product, and needs no room for a second copy |
| let the codec read values without a stamp | every reader would know the old formats for ever, and the old shapes differ in more than the stamp |
| copy to a new folder, and rename | it needs room for every product, and does nothing for a disk that comes back later |
| take a backup and restore it | a restore fails the jobs under way |
| convert the records in the first leader's term | every site reads them before there is a leader |

Only the first was built.

**The job records.** etcd's log cannot be rewritten. Each site instead reads its copy to the end, and writes a checkpoint with the same generation, term and index.
The election of the newest copy, the witnesses' marks and the clients' cursors therefore need no change. A damaged copy must not come out looking whole, or it could
win an election with a commit missing, so its successor is marked as outdated. A copy with a read error is left alone, since the error may pass.

**Wrong guesses.**

- Format 1's outputs were thought unreadable, since format 2 was declared for their sake. At `3e71279` they already had their present form: it had changed earlier,
  without a new number. So only folders from before that change are still refused, and their headers show it.
- `overfly cluster adopt` was to go. But a host's folder in format 1 has nothing that follows from its cluster's keys, and two clusters of one fleet file that run on the real clock
  are alike in all that it has. So it stays, as the one question that only an operator can answer.
- A job's history was to be stamped too. A segment's digest covers those bytes, and the records hold the digests of segments that a site may not have.

**How it is tested.** `tests/migrations/examples` has fleets of both formats, under `up` and as a cluster, that were killed with pieces in orbit. Each takes about 300 kB.
One test kills an upgrade at each of its writes, and compares the result with an undisturbed one. Clusters of both commits were also killed and started on this release,
with their old bundles. They answered after 19 and 32 s on a busy machine, and the job that had been processing was delivered with no step run again.
