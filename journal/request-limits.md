# Request limits: what a client can make the leader do

**The problem.** A 34 KB STAPI search took 1 GB and deposed the leader. Going through every route showed that it was
one of several: nothing limited a request's head, the time that it took to arrive, or how many there were, and all
that an analyst or a stranger sent was handled on the loop that also runs ground control.

Figures are from a shared 32-core machine with a load of 50 to 130.

## Geometry: do less, and do it elsewhere

Tiles were cut from the union of an area's parts, and the union of lines has a point for every crossing. Each row of
tiles now clips the parts by a rectangle, which looks for no crossings.

| area, all within one tile | before | now |
|---|---|---|
| 900 lines that cross, 30 KB | 12.2 s, 679 MB | 20 ms, 2 MB |
| one line of 2,000 positions that crosses itself, 32 KB | 66.3 s, 3,239 MB | 6 ms, 2 MB |

That mends these two shapes, but checking that a polygon is valid can be quadratic too, and a thread cannot be stopped.
So the work is in a process that the kernel ends at a limit. The limit of 2,000 positions is for another reason: the
STAPI library checks a geometry, and writes it back twice in each opportunity, on the site's loop.

## Floods

`python -m benchmarks.hostile_clients` sends each flood on 200 connections for 6 s to the leader of the small fleet, with
one analyst's token where one is needed. The figures are the median and the longest time, in ms, of an operator's call
that needs the leader's loop.

| flood | before | 8 at a time | 8 at a time, and paced by size |
|---|---|---|---|
| none | 4, 24 | 4, 34 | 5, 38 |
| health checks, with no token | 50, 78 | 5, 26 | 7, 48 |
| a 1.5 MB script, with no token | 21, 1,381 | 7, 350 | 6, 481 |
| 1 MB of empty lists | 6, 7,645, and the leader was deposed | 57, 455 | 7, 518 |
| a job with 17,000 inputs | 8, 3,152 | 110, 150 | 7, 70 |
| a misspelt id among 499 of 40 characters | 12, 17,234 | 90, 122 | 7, 71 |
| the same with 199 characters | no answer in 60 s | 55, 89 | 7, 79 |
| a search over 1,000 lines | not tried, for its memory | 15, 113 | 13, 100 |

The worst was not geometry but "did you mean": `difflib` compared a misspelt id with every other id. It now gets only
the 24 likeliest, and only short ones.

**A wrong guess** was that a limit on requests at a time would be enough. It stops the deposing, but eight requests of
12 ms still fill the loop, and at speed 120 a turn of 100 ms is 12 mission seconds. Hence the pace. Size does not show
the cost of every request: one byte of a product takes reading and summing all of it. So reads are also charged for
the time that they take, which was added after these runs. Submissions are not, since they wait for a planner.

## Connections

uvicorn's `limit_concurrency` turns away whoever comes after the limit, so a stranger with that many idle sockets would
lock everybody out. Instead a new connection always gets in, and whoever has the most loses one. Connections that have
shown a token are counted apart, so no stranger can displace them. A proxy such as nginx would have given most of the
limits, but a fleet would then be open unless its operator set one up.

Over a limit the answer is 503 and not 429, because every client already asks again after a 503.

## Cursors

A cursor was a revision of the records, so the difference of two counted everybody's writes. Giving an analyst the
revision of their own last change would still show the writes in between. Encrypting it without a nonce would show
whether anything had changed. So it is encrypted with a nonce, and an analyst's bare numbers are refused, since trying
them would find a job's revision. A page's `next` leaked as well: after 2,000 jobs of others it held one of their keys.

## What is left

A flood still takes the porter's processor, or a site's for TLS handshakes at its terrestrial port, and the porter also
carries etcd's traffic. The limits are for each token at each site, so several analysts together get several shares.
