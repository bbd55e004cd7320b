# Schedules, denied passes and forecasts

## The feed of changes

A log of added and removed activities would have to outlast leaders, and so be written with every plan. The feed instead names the nodes whose schedules may have changed, and gives those whole.
Its cursor includes the term, so a new leader simply answers with all nodes, and the client works out the difference. The leader builds its index only when asked, so a fleet that nobody follows pays nothing.

## Denied passes

A planned outage was the wrong model. It takes the whole station, line and all, forbids plans that count on its return, and gives way if the job would be late. A denial is a fact, like a new orbit, so it
shares that path: the loss is found in the plan, logged as a cause, and repaired at once.

A denial is a span of time and not a list of contacts. So it needs no table for next week, and still holds when new orbits trim a pass. Satellites are not told, which keeps a withdrawal free.

The swarm denies passes that jobs have just booked, strikes the leader then, and compares the feed with full reads. One of the first 320 seeds failed. Its strike had restarted one of two remaining sites while the third
was gone for good, which the promises do not cover. Those strikes now pass the same limits as all others.

A change that spared route searches a copy of the table lost the handling of denials on its way. The swarm's seeds caught that.

## Forecasts

A global forecast has tens of megabytes. It could have travelled like the contact plan, but a new leader might then lack it. Condensed to under 1 MB, it is one entry of the records, and reaches planners
on the channel that already has the ledger. The price is resolution: 1.3 million values in steps of 10%. The effect of that on the share of clear looks was not measured.

The client condenses the file, so its size has no limit. A site that is sent a file itself has a separate process read it. GDAL's own checks were not relied on to notice a last message that is cut short, so each message's end is checked.

## Measured

On 24 satellites and a busy machine, each command took about 2 s from its start to its end, and `forecast update` took 4 s.
For ten times Kestrel, only the parts were timed, in CPU time, with 4,000 made-up jobs of six captures each.

| | |
|---|--:|
| six hours of all 4,940 nodes: 73,536 rows in 61 pages, with decoding them | 0.9 s, and 1.1 s the first time |
| the longest turn on the leader's loop meanwhile | 6 ms |
| one station's schedule, or the feed without a change | 3 ms |
| taking a station's denied passes out of a table for route searches | 7 ms |
| condensing 40 times of the globe at 0.25°, from 166 MB to 0.44 MB | 1.1 s |
| a planner takes that in | 9 ms |

The condensed cover of that made-up weather had a correlation of 0.96 with the file's.
