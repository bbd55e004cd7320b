# Copies and slots on full lines

**The problem.** [Pressing copies](bugs/lost-products-behind-admitted-jobs.md) left three things open. A product at one site could wait for hours behind one that was
at two. A repaired job could lose its slots again and again. And on full lines, jobs were set back that no fault had touched.

## Which product comes first

A site fetches one product at a time, and only a product at one site may take slots. A site that came back empty could begin with one that a stand-in had copied.

Where lines are limited, the scrubber now asks the other sites about each product that it lacks. Those at two sites come last, and not before its round has ended.
They have a row of their own in the fetcher, so one that is on its way holds up none that is found later. The sender asks again as a copy begins and while it is held up,
and has one set aside that has got a second holder meanwhile. All are sorted again when a site comes or goes.

| not chosen | why |
|---|---|
| Break off a copy that can wait whenever a lone one is wanted. | A lone product that cannot be read is tried for ever, and would break off each other copy in turn. |
| Let every copy take slots. | Jobs would pay for products that are safe. |
| Sort on unlimited lines too. | Nothing holds a copy up there, and each product would cost a census. |

In the test with booked lines, the last product had its second copy after 89 minutes at first, and after 67 once a copy that is set aside no longer counted against the repair's share.

## Repairs keep clear of the copies

A site that is behind states in its heartbeat when its copies will begin to take slots, and how much line time they need. Repairs leave the kept time free for that span only.
First plans leave it free throughout, as before. The sites' needs are added up, since all may be fetching from one. In the flood that gave about 70 minutes, where the copies took 40.
Keeping only the lines that the copies use would cost jobs less, and was not built.

## Why pieces lost slots without a fault

A model of the lines alone showed this in seconds: 13 stations at 1,000 Mbps, with the lines into four sites booked to 94%, for three runs of 20 minutes and 6,700 slots.
The figures are the pieces that came in time and lost their slots with no cause logged. Rows with a star are from two runs.

| | with data in idle time | and with 5% of the pieces late |
|---|--:|--:|
| before* | 34 | 71 |
| a piece that came in time may be 30 s late* | 99 | 147 |
| no idle time on a line that runs late* | 17 | 73 |
| idle turns end where the sender's next slot begins* | 13 | 68 |
| idle turns of 0.5 s* | 0 | 55 |
| **the sender's line goes on while a turn waits for the receiver's** | **0** | **0** |

The wrong guess was that the disturbances were too large. They were amplified. A sender held its line until the receiver had had the turn, so each wait stopped two lines, and a full line
never caught up. Now each end is a queue of its own. Both still keep their rate, and the bytes still move last. Idle time got 17% more through as well.

Pressing copies had a second effect of that kind. The pieces that they held up ran ten seconds late into the time that is left to jobs. Such a piece now gives up its slot once that is over.
With one site fetching, 112 pieces that were booked in the free time had lost their slots, and 4 did afterwards. Of the others, a third more lose theirs.

## The flood

With these changes, `link_taken` named a job about 300 times in the first half hour of pressing, where it had done so 1,209 times. Jobs that read shared tiles still get up to
a dozen plans or more, since each of their cells that slips costs them one.

One run to its end, with `--pool` and its faults. It had the cells of one place delivered to the same sites, and none of the later changes to shared tiles.

| | `overfly check` | the last second copy | the flood's orders missed | their p50, p95 | the other jobs' p95 |
|---|---|--:|--:|---|--:|
| before pressing copies | fails | 3.7 h | 9.2% | 139, 186 min | 118 min |
| now | passes | 71 min | 14% (70 late, none refused) | 136, 214 min | 102 min |

So the target of 2% is missed by more than before. The likely reason is that 427 GB of copies now cross while the orders are under way, and no longer after them. That was not measured apart.
