# The contact plan is made once, and shipped

## The problem

Every host made every block of the contact plan, one after another. A start needs 14, and at ten times Kestrel each takes 26 s. After new orbits, whichever node first needed a block
mended it on its own loop, and that was usually the leader. Tables were filed under a hash of the source code, so a new release planned them afresh beneath the jobs that had booked them.

## The options

Only the last was built.

| | why not |
|---|---|
| The leader's host makes all blocks. | It is the busiest host, and five sites have five times its cores. |
| Digests are agreed in the records. | Nodes need their tables before etcd has a majority. |
| A service on a port of its own. | Ports are consecutive, so every cluster file would change. |
| The sites take turns, block by block, and answer on their terrestrial ports. | |

A site that is silent, or whose keeper shows no life, is passed over. A host that reaches no site makes its own, and stops when one answers. So nothing waits for a timeout at a start.
Nobody makes a block that a site has, which is what keeps it fixed across releases. The first design settled a disagreement for the oldest copy.
But a site that made a block and died before anyone had fetched it would then overrule, on its return, what all others had used for a day. So the majority wins.

The leader waits for a new version's tables before it commits. If that outlasts a call it answers 503, and gives the repeat the same start, so no work is lost and no abandoned call takes effect.

## Measured

Five sites and two other hosts ran on loopback with TLS. Each could use one core for making tables, at low priority, on a machine with a load of 46 to 57. Each figure is of one run.

| | Kestrel | ten times |
|---|--:|--:|
| until all hosts can start | 6.0 s | 126 s |
| CPU for making those tables, at each site | 3 to 5 s | 56 to 81 s |
| CPU at each other host | 0.4 s | 7 s |
| until all hosts have a refresh of up to 1 km for each satellite | 7.9 s | 22 s |
| CPU for making those tables, at each site | 0.3 to 0.7 s | 9 to 18 s |
| a block, and its parcel | 1.7 and 0.33 MB | 23 and 3.7 MB |

The sites spent 375 s between them at ten times, which each host used to spend by itself. Each made three blocks at most, so with three cores a start should take as long as one block. That was not measured.

## What went wrong

On many machines, one of ten hosts never started its nodes. Its stack was lost, but a test shows a cause that fits. A start ends by cancelling the tasks that ask the sites.
In Python 3.11, `asyncio.wait_for` loses a cancellation that comes just as the answer does, so such a task went on for ever. They now use `asyncio.timeout`.

## What is left

- An order for next week has its blocks made by whichever process first needs them. Sites share those that they make, but not those of a host that only plans.
- Each version's blocks are kept, since the next is mended from them. Ten days of two versions a day would be about 10 GB on each host at ten times Kestrel.
- A host that is cut off makes its own blocks. If its release plans otherwise, they are replaced when it is back, but a node that has mapped one keeps it until it restarts.
