# The console

It must show what only the leader knows, at any site, and the leader's loop is the fleet's scarcest resource.

- **Asked for, not pushed.** A site asks the leader for an overview when a page asks it, and both keep the answer for
  0.9 s. So the leader makes about one a second however many watch, and none when nobody does. Riding on the
  heartbeat would have been simpler, and paid for always. On Kestrel an overview was 33 kB, with 118 entries in the
  failure log. Its costly part, reading the fullest resources off a ledger of 300 jobs, takes 2.6 ms of CPU.
- **Jobs are not in it.** They come from the list and the stream of changes, which any site reads from the records.
  The page holds them all and draws only the rows in view.
- **Nor are positions.** They follow from the fleet file, so the serving site makes them, ten minutes at a time:
  6 ms and 151 kB for Kestrel. The page draws straight lines between knots a minute apart. SGP4 in the browser would
  have been a second copy of the orbit code.
- **The failure log is in the leader's memory.** Writing it to the records would add writes just when repairs need
  them. The price is that a new leader starts with an empty log. Each job's own setbacks and plans are in its story,
  which is durable.

`benchmarks/console.py`, beside a real Kestrel at speed 30, with 9,000 stand-in jobs. Headless Chromium drew in
software, on 32 cores that were busy with other work. Times are median / p95 / worst.

| the machine's load | all jobs listed | a frame, while the list scrolls and the globe moves | search, from key to paint |
|---|---|---|---|
| 26 | 1.6 s | 17 / 17 / 50 ms | 17 / 22 / 26 ms |
| 82 | 2.7 s | 33 / 67 / 133 ms | 22 / 50 / 59 ms |

With `--order`, nothing is stood in for: a Kestrel at speed 120 admitted 9,000 one-tile jobs in about a minute, and the
page then listed them from the records. The machine's load was 39. All were listed in 2.4 s, a frame took
17 / 33 / 67 ms, and a search 15 / 32 / 44 ms.

Looking at it under faults and on small screens found what the tests had not. At 1280 by 680 the list had room for one
job. Six frozen satellites filled the failure log with detours, so that no line in view named a node that was down. One
job for the next day squeezed all other waits into a corner. Scrolling a large job's graph within its card hid the steps
that join the tiles, so such a graph goes below the timeline instead.
