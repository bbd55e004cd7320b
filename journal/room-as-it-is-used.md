# Book room as it is used

**The problem.** [Storage](storage.md) was booked until six hours after a job's deadline, on relays too. All the jobs that wait for one dawn then had to
fit in the stores together, and many were refused while the stores stood empty. There was also a wrong answer. If lone pieces took booked room while no
site led, the job was named only once it found the store full. It was not planned again before that, and a satellite that had restarted did not name it.

**The rule.** Room ends when word of the job's end would arrive, if that left half an hour after the delivery. A relay's ends ten minutes after the piece has left.
Every five minutes ground control holds each store's last report against the plans. If what a fault has kept there makes the store too small within two hours,
jobs are named and planned again, the uncommanded first. Nothing new is stored for that, so it outlasts leaders and restarts.

## Choices

| question | choice | why |
|---|---|---|
| A fixed time after the delivery, or a route search? | the search, which takes 0.2 ms a plan on Kestrel | Without crosslinks, word of an end takes hours, with no fault at all. |
| Who names the job? | ground control, and also the satellite | While no site leads, the satellite is the only witness. It keeps the suspects of its lone pieces on its disk. |
| Jobs with a limit on cloud, or a plug-in | keep the long booking | They can overstay without a fault, which would excuse no other job. |
| An output larger than the spare share | keeps the long booking | With short bookings for all, one lost capture made another job late in the scenarios with tight stores. |
| An ended job | displaces none | Word of its end arrives no later than a repair's commands could. |

The search still asks for room until the data expires, and only the finished plan is shortened. A shorter span in the search was not tried.

## Wrong guesses

- Any trouble at a job's nodes first counted as a cause. A satellite that had merely missed a pass with a dead site then seemed to hold overstaying data.
  Until the delivery is overdue, only a satellite that was itself out counts now.
- Every repaired job with data in the store was first named as a taker. On a crowded morning that made 32 events for one job. The three largest are named now.

## Figures

These are of the busiest morning of the day in daylight: 1,283 jobs between 22° and 42° east, on Kestrel with flight limits and 5% churn.
Both simulations were stopped at about seven hours, in the morning's peak, so neither was checked.

| frame | jobs sent by then | named by `room_taken` | steps dropped for a full store |
|---|--:|--:|--:|
| 20.7 km | 1,226 | 0 | 0 |
| 41 km | 1,248 | 17 | 0 |

With the wide frame that is above the aim of one job in a thousand, and it was still rising. Whether those stores would really have overflowed is not known.

## The design as of 8 January 2027

A plan books room from its first use until word of the job's end can have come, which is half an hour or more after the delivery. A relay's room ends
ten minutes after the piece has left. A very large output, and a job that cloud or a plug-in can hold up, keep theirs until the data expires (`planning/problem/lifetimes.py`).

A fault can make data *overstay*, and saved data is never deleted for room. The tenth of a store that plans leave free takes that up first. If a store would still be too
small, ground control names the jobs that need the room, and plans them again. Those whose commands have not left go first (`ground/sequencer/overstays.py`).
