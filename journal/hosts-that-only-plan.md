# Hosts that only plan

## The problem

Ten times Kestrel needs some 60 planner workers, on machines of eight cores. The leader could [borrow from the other control sites](lending.md), but it called each lender by its place in the fleet file,
and had a connection for each worker. So no host could join, and the sequencer would have sent every change of the ledger 60 times.

## The design

| question | chosen | not chosen |
|---|---|---|
| Who calls whom? | The lender calls every control site and makes an offer. Its certificate says that it may plan. | A list of lenders in the records, which needs an API, addresses and ports, and goes stale. |
| Where do changes fan out? | At the lender, whose own pool already replaces workers that die, hang or freeze. Requests and proposals pass through it encoded. | A number for each worker on a shared connection. The leader would then still mend each lost worker's replica. |
| When does a loan begin? | As soon as a site has won its term. | When the pool is busy, as before. An idle loan now costs one write for 16 changes, and a burst waits for no copy of the ledger. |
| Whom do the workers serve? | Whoever reset them last. They stay warm from one leader to the next. | New workers for each loan, whose first plans were so slow that they had to be thrown away. |

A site's workers may now be lent while what is left of its own term still runs. So the pool takes a change or a request only from its present user.

The alternatives were weighed on paper, and not built.

## What it costs

The operator's bundle now keeps the authority's key. That bundle already had every host's keys. A host that only plans sees every job, and the leader checks its plans only for conflicts, so it must be trusted like a control site.
