# Work that outlasts its caller's try

A site waits 4 s for the leader, and its client then asks again. Two kinds of work took longer under plain use: a dry run in a queue, and the review of live plans against new orbits.
Both went on for a caller that had left, and began again for its next try. Beside three batches the desk took 1 urgent order of 50, and an update of the orbits with 3,000 live jobs said that nothing was new.

## The rule

Work belongs to its *question*, and not to a try (`ground/network/slow_answers.py`). A later try waits for the work under way. An answer that no try can have heard is kept for the next, for as long as a client keeps asking.
Work stops once no try has waited for it for a while. An answer that has been heard is never given again, so a client that changes something and asks again gets a new one.

| Work | Its question | It stops |
|---|---|---|
| A dry run | The sender, the job without its key, and its place in a rehearsal | 2 s after the last try has ended, unless a worker has it already |
| A review of new orbits | The change, and the version that it has left the fleet at | 20 s after the last try |
| Giving up lost segments of the archive | The operator | 20 s after the last try, before anything is given up |

## Options

Only the chosen ones were built and measured. The others were turned down by reading.

- **Wait longer at the site.** Clients give up after 10 s anyway, and a lost leader would be noticed later.
- **Have the desk give each try the same key.** That mends one client. The Python client makes up keys too, and the key plays no part in a dry run.
- **Drop a dry run the moment that its try ends.** Its next try comes a second later, and would go to the back of the queue each time.
- **Review before the commit.** The answer would then always be true, even through a change of leader. But the review would hold a manoeuvre back, and the version's start could pass before the hosts heard of it.
- **Keep the review in the term.** A change of the nodes ends the term at its commit, so the next try would not find it. The site keeps it instead.

## Results

Each is one run on three cores, with the small fleet.

| Case | Before | After |
|---|---|---|
| Urgent orders taken beside three batches | 1 of 50 in 60 s | 50 of 50, the slowest in 0.5 s |
| The slowest order beside one analyst's large dry runs | 28 s | 1.1 s |
| An update with 3,000 live jobs | "Nothing is new" | Version 2 and its 436 jobs, after 39 s |

The figures from before are those of the runs that found the bugs, which had other numbers of cores.

## The other calls

| Call | If it takes over 4 s |
|---|---|
| A submission | `admission/submissions.py` has followed the same rule all along. |
| A cancellation | It is dropped when its try is over. |
| A pause, an outage, a denial or a forecast | It is now dropped if its turn comes after its site has given up. A repeat of a pause gives the same answer. |
| Schedules | What a call has worked out serves the next. A call whose turn comes too late is now dropped. |
| Cutting an area | The parts are kept in the records. |
| A quote of an order, or a search for opportunities | The desk looks between two steps whether its client has left. |
