# A satellite's memory

**The problem.** Each satellite's process grew from 14 to 48 MB over a day. For a run to fit in 8 GB, it may have about 10.

**The growth.** Two cycles of references held each step's execution, with its images: a closure that called itself, and the callback for an overrun
that never came. The collector runs after 20,000 more objects than were freed, and a satellite had 2,600 after two hours. Besides, SQLite's cache grew to 2 MB.

**The rest is copied pages.** Comparing a satellite's private pages with the fork server's showed that 9 of 21 MB differed in four words or fewer.
They hold reference counts, and the counters in code objects.

These are the private megabytes of a satellite, in a quarter of Kestrel with churn:

| in this order | after 40 min | after 100 min | after 12 h |
|---|--:|--:|--:|
| release 0.2.0 | 14.1 | 17.7 | |
| no cycles | 14.1 | 17.1 | |
| a cache of 200 kB, which costs 2,000 more reads an hour | 14.6 | 17.2 | |
| the heap's holes are plugged before the fork | 13.4 | 15.7 | |
| types, OpenSSL and addresses are prepared before it, and the attribute cache is emptied | 11.1 | 13.4 | 16.4 |

Release 0.2.0 had 21.1 after about three and a half hours. The target is missed: 480 satellites take about 8 GB by themselves.

## What failed

- Trimming the C heap with each scrub gave 16.1 MB after under seven hours, and three times the page faults on a busier host. The commit is "Give a satellite's free heap back with each scrub".
- The holes were guessed to be most of the copied pages. They were 1.5 MB.

Most of what is left is pages that Python 3.11 writes to whenever it runs code or uses a name. Python 3.12 does not count references to interned names, and was not tried.

## Laying the heap out

Of a busy satellite's 3,500 private pages, 960 were the same as the fork server's, and 1,100 differed in four words or fewer. Names had the largest share, then code and functions.
What a satellite allocates itself is little: 0.8 to 1.3 MB in Python after seven hours, and 0.3 MB in SQLite.

So at `6497d957` the fork server interned the names of the satellites' code first, and imported their modules one after another. On `examples/small.toml`, after 80 mission minutes,
three alternating pairs had 12.63, 12.57 and 12.48 MB before, and 12.22, 12.13 and 12.09 after. The later version had other changes too. CPU was the same.

A first comparison showed 2 MB, and the commit says so. Its baseline was a single run on a much busier host, and that gain did not recur.
Copying the functions' code objects side by side gained 0.2 MB or less in one run, and was not kept. The other pages are a long tail of tuples, descriptors and small tables.

**It was removed again.** Its plugs added about 38 MB of shared pages to every process, so the largest node of the full-size test had 267 MB and not 231, where 240 are allowed.
That is a loss below about a hundred satellites, and a gain of 1.4% on Kestrel.

A planner worker grows by about 110 MB in a day. 68 MB are set aside for the ledger's rings, and 34 MB were the positions of past hours, which it now drops.
Kestrel cannot fit in 8 GB while its satellites alone take about 7.
