# The swarm

Stories test the faults that someone thought of. The swarm is for the rest: `tests/swarm/` draws a fleet, a workload, faults
and noise from a seed, watches the nodes, and gives the record to the check. `tests/README.md` says what it holds.

    python -m tests.swarm run --seeds 10000
    python -m tests.swarm replay SEED

## Choices

- **It lives in `tests/`.** It needs both the simulator and the check, which may not import each other, and it reads private state.
- **Faults are chosen while the run goes.** A file of faults cannot name the leader of the moment, both holders of a piece, or
  the node that has just logged `stored`. What was injected is written to the record's `faults.jsonl`.
- **Each seed has only some kinds of fault and some aims.** One in eight has none, and then nothing may be repaired.
- **Six fleets at 1,600 km**, of 8 to 24 satellites, so that a process plans contacts six times and jobs end within hours.
  A seed takes about half a second of one core.

## Runs

| seeds | failed | wall time | after |
|---|---|---|---|
| 0-119 | 25 | 84 s, with compiling | |
| 0-899 | 10 | 55 s on 10 cores | 1-3 |
| 0-1,499 | 14 | 75 s on 10 | 4-5; workloads of up to 40 jobs, some at one place |
| 0-2,399 | 4 | 108 s on 10 | 6-11 |
| 2,400-5,399 | 2 | 165 s on 9 | 12, and a first form of 13 |
| 5,400-9,399 | 3 | 334 s on 7, on a busy host | 13 |

The last three failures were the check's own (below). The last run had 60,699 jobs. Crowding the workloads changed what every seed
stands for, so the seeds of 2 to 5 no longer show their bugs.

## Bugs in the system

| | seed | what was wrong | now |
|---|---|---|---|
| 1 | 5 | With one control site, a delivered product had one copy. | The plain stations keep the second. |
| 2 | 112 | A rolled-back site freed its pieces of a product that had one other copy. | Pieces go only on both depots' word. |
| 3 | 56 | A submission repeated between sites was answered 200, as known. | Each ticket is served once. |
| 4 | 218, 501 | A job that waited out a loss of control was late, and no failure named it. | Lateness counts from the earliest possible first try. |
| 5 | 410 | Pieces that landed while the depots were down stayed at one station. | They are sent on when a depot comes or goes. |
| 6 | 296, 1142 | With no fault, jobs missed their slots: a cancelled job's were given away while it still used them. | It keeps them until its satellites can have heard. |
| 7 | 708 | A site woke and admitted a submission that had lain in it for nearly two hours. | It answers 503 just after waking. |
| 8 | 482 | A partition was blamed only on the side that the leader could not hear. | Both ends are named. |
| 9 | 1340 | A new leader sent orders through a site that it had long found silent. | It avoids those from the start. |
| 10 | 719 | A product that was down but could get no second depot left its job open for ever. | It ends after its grace. |
| 11 | by reading | A plan could be committed ahead of a repair whose old slots it had taken. If the repair's write was lost, the next leader booked both. | Plans wait for earlier repairs. |
| 12 | 168 | A count of copies outlived its job. | It goes with the assignment. |
| 13 | 182, 230, 4888 | Replaced attempts, and all of a job with no repair in sight, kept one holder for hours. | A stalled job's lone pieces get a spare. |

## Bugs in the check

- Seed 704: a piece stored just after two contacts meet was put in the earlier one, which a miss had struck.
- Seeds 7275, 7468, 7634: a satellite was taken to have word of a loss after an hour. The contract counts the copy until word reaches
  it, and none had. The hour now holds only for stations.

## Wrong guesses

- For 13, the check was first excused from the remains of outputs that could not be whole again. Two more seeds then showed whole
  outputs left alone, so the system was mended and the excuse taken out.
- Asking lone holders for spares without waiting for their reports changed no event of seed 2642, and was dropped.

## Left open at first

- **Seed 2642** (`promise-2.second-copy`: 3 h 20 min with one holder). A maker restarted unnoticed just after its product had
  reached two neighbours. The ground assumed that it had been away for the 20 minutes before, forgot both copies, and ordered a
  new capture. Since `305c104`, a restart that no neighbour noticed is taken to have been brief.
- A pause of 1 s within a capture went unnoticed (seeds 109, 377). See 14 below.

## 4 January 2027: an independent check

### Real processes

`benchmarks/fault_check.py OUT SEED` runs `examples/small.toml` at speed 120 under 10% churn, and archives a job three minutes after
its end. Three clients race to submit each job. They clash with its key, repeat it and cancel it, while six more poll, list and fetch
at all five sites. In turn the leader is killed, paused, isolated and erased; all sites restart; the leader is isolated with one
other, and rolled back; and it is rolled back while another is erased. `benchmarks/fault_verdict.py` judges the calls on one
clock with no tolerance. It caught each of four planted answers: a 404, a step backward, other bytes, and a list short of a job.

| seed | jobs | calls | delivered | cancelled | own verdict | `overfly check` | products lost with two disks |
|---|---|---|---|---|---|---|---|
| 1 | 240 | 62,611 | 227 | 13 | held | held | 1 |
| 2 | 800 | 111,003 | 738 | 62 | held | held | 1 |
| 3, after 14 and 15 | 800 | 112,968 | 755 | 45 | held | held | 0 |

Products are promised to survive only one disk. In seed 1 the lost one was on just the two that were struck. Its job stays
`delivered`, a fetch gets 503 for ever, and no `failure` says why. No job was refused, late or failed, so these runs say little of
promise 5. They use no TLS and no analyst's token.

### The swarm

Of seeds 0 to about 2,850, one failed: 2170. After the two
changes below, seeds 2,800 to about 4,200 had none.

| | seed | what was wrong | now |
|---|---|---|---|
| 14 | by reading | A short pause did not spoil a capture, and the swarm had been changed to stop showing it. | The camera looks every 0.4 s in a simulation, and the swarm has its pauses of 1 s back. |
| 15 | 2170 | Only its own memory told a leader which attempts were replaced. The next one made no spare of such an attempt, and never superseded it. | It learns of them from their holders' reports. |

Of 14 there remained short pauses in a step, and on real processes: see [pauses](pauses.md).

### Earlier changes to the tests and the check

| change | as strict as the contract? |
|---|---|
| A piece that fits two contacts is not held against a miss | Yes. The contract allows 10 s from the last byte to `stored`, and volumes still count the piece. |
| A satellite has no word of a loss after an hour | The hour was not the contract's, so it was right to go. But the only word that the check now sees is the satellite's own `failure`, so it could not catch a release after word from the ground: see 16. |
| Pauses of 16 s or more | No, and it is undone: see 14. |
| A repair's shipments may be in any order | Yes. Each is still compared whole, and as often as it occurs. A new order of them can only make the ground send an order again. |
| Invariants for the archive | Yes, and `records` now spans archiving. `archive` counts sites that ever had a segment, not those that have it. `Trial.record` is the last write, so only the clients' last round shows that it lasted. |
| The planner's replica is reached another way | Yes. It is the same ledger. |

## Ten thousand seeds

Seeds 0 to 9,999 at `b4dde75` took 216 s on 22 cores: 153,314 jobs, of which 134,534 were admitted, 123,750 delivered (7,382
late), 10,608 cancelled and 176 failed. **One seed failed, 6510.**

It has three control sites. One is paused for two hours. Meanwhile the second is erased, and cannot catch up without a majority,
and then the third is erased too. Two archive segments were on just those two disks. That is two of three disks lost with no
repair between, which no promise covers. The sites answer 503 for ever, and never wrongly.

**The system is right to stay at 503.** Without the segments it cannot know which keys are in use, so going on could answer 404 for
an acknowledged job, or give one key two products. What was wrong is that nobody was told. Each site now logs `archive_lost`, and
`docs/recovery.md` has the ways out. There is still no command that gives a segment up.

**The swarm was wrong** to take half an hour for a repair. It now withholds a wipe that would leave most sites not caught up, and
draws the same random numbers. Of seeds 0 to 599 that changed the events of one, 156, where a site was 19 s short of having caught up.

## Closing the known holes

| | seed | what was wrong | now |
|---|---|---|---|
| 16 | 172, and 10 more of 0 to 3,999 | A relay that had been sent a repair's order still let go on the strength of the lost anchor. It showed once the check took such an order as word of the loss. | Orders name whom the repairs were about, and a relay stops counting on those. |
| 17 | 220, 26034 | A product was accepted on the word of a depot that had since been erased, and heard to restart or found silent. | Word from before either does not count. |
| 18 | 2751, 11202 | A site held a product and a late piece of it. When either went bad, the record said that those bytes were gone, and the site later passed them on. | It never holds both. A first fix covered only the product going bad. |
| 19 | 5090 | A lone holder shunned for three hours each neighbour that had missed one contact, which was all of them. | A contact that comes up clears the neighbour. |
| 20 | by reading | A product with no copy left raised no alarm. It also stopped the routine reading of the archive for good. | `product_lost` or `product_out_of_reach`, once, and the client is told which. |
| 21 | by reading | A plug-in that raised used up its job's repairs, and the job failed for "an unknown cause". | It fails at once, with the exception as its reason. |
| 22 | 11210 | A piece whose note to a depot was lost stayed at one station until the whole product was down, hours later. | Stations forward what they hold every hour. |
| 23 | 11210 | A piece on a detour waited four hours at a relay, while its anchor was gone. Reports leave such pieces out. | The relay leaves a spare unasked. Sending the repair's order to booked relays was tried first, and changed no event. |
| 24 | 23588 | No order could reach a lone holder for three hours, though it had found its anchor silent and had a neighbour. | It leaves a spare unasked, after an hour. |
| 25 | 23948 | A repair waited three hours for a detour whose holder had been rolled back. Since only stuck jobs got spares, the anchor stayed alone. | A repair that is 90 minutes from its end gets spares too. Later, the ground stopped believing a detour whose holder restarted or went down before it could leave, and any copy that a repair had promised on it. |

One failure was the check's own. In seed 1223 a depot stored a product, and was erased 0.1 s later and 0.4 s before the delivery.
The check allows 2 s, but looked only at the two ends of them.

| seeds | at | failed | wall time on 12 cores |
|---|---|---|---|
| 10,000-19,999 | after 16 to 21, with the first fix of 18 | 11202, 11210, 18214 (as 18) | 679 s |
| 0-9,999 | `369bdec` | 1223 | 639 s |
| 20,000-29,999 | `369bdec` | 23588, 23948, 26034 | 552 s |
| 0-9,999 | `926d8f1`, with all of the above | none | 498 s |

Each failing seed passed once its fix was put into the version that had failed. But any change moves what a seed meets, and each
10,000 new ones have found three failures, half of them a slow second copy in the fleet of eight. More are likely.

On a simulated slice of the reference day with churn, 16 and 23 together gave a p95 of 88.9 min, against 89.9 without them: one run each.

For 20, 410 was considered in place of 503. The contract has no such answer, and a backup can bring the product back.

## A second independent check, after the porter

### Real processes

`python -m benchmarks.fault_check OUT SEED` takes under six minutes on a busy host. Its verdict was too kind: it passed a record with
four planted violations. They were an old product that vanished, a new one that vanished from disks that nobody struck, a site that
never answered for a job again, and an answer from a site that was cut off. It now catches all four, and the run looks for orphans.

With `parts` after the seed, the leader's porter, site, etcd, planners and recruiter are each frozen alone for 900 s, and then each
killed alone. Every fifth job is then due in 20 minutes, so some are refused and some are late.

| seed | calls | delivered | cancelled | refused | own verdict | `overfly check` | products lost with two disks |
|---|---|---|---|---|---|---|---|
| 11 | 115,807 | 733 | 67 | 0 | held | held | 0 |
| 12 | 124,497 | 739 | 61 | 0 | held | held | 3 |
| 14 | 122,847 | 755 | 45 | 0 | held | held | 0 |
| 13, `parts` | 117,438 | 651 | 49 | 100 | **3 late jobs with no failure** | | 0 |
| 13, `parts`, after 26 and 27 | 116,611 | 663 | 40 | 97 | held | | 0 |
| 15, after 26 and 27 | 117,716 | 747 | 53 | 0 | held | held | 0 |

No run had a step backward, a 404 or a second product, and those from 13 on, which looked for orphans, found none. Each of the three jobs was on time from the try that was admitted,
and late from its client's first. They are still late, but a failure now names the site.

| | what was wrong | now |
|---|---|---|
| 26 | A leader whose porter was frozen resigned, but was never silent. Its successor knew of no trouble. | Whoever takes over counts the last leader as troubled. |
| 27 | Frozen planners refused a job after its client had stopped listening, and admitted its next try. | A refusal that took over a second of wall time counts as trouble at the leader. |

These runs are on one host, so no planner is lent in them: only `tests/cluster/test_lending.py` does that.

### Changes to the tests and the check

| change | as strict as the contract? |
|---|---|
| The nemesis waits for a wiped site to catch up | Yes. A replay of 6510 shows two of three disks erased while the third site was paused. A site that never catches up still breaks `settling`. |
| A second copy that came and went within 2 s | Yes. Two sites must really have held it at one moment of those 2 s. |
| An order from a repair is word of a loss | Stricter than before. |
| A plug-in may fail its job without a fault | The contract has no plug-ins, and `docs/promises.md` states the exception. But it also excused a stand-in, which is our own code. It no longer does. |
| A product lost with two disks before anyone fetched it | Yes. Its two holders were struck 0.5 s apart, and it was newer than the rolled-back disk. The older excuse beside it did not ask who the holders were. One rule that does has replaced both. |
| Shared reads are tested in the porter | Yes. The site no longer shares reads, and the new test holds a read open across a write. |
| Contacts start on the fleet's tick, and not on 5 s | Yes. The contract has no grid. |
| Letters go at the full rate | Yes. They take that time from job data, and the test says so. |
| A repair names a whole route | Yes, and seldom. Of 380 repairs in seeds 11 and 12, 333 named one node, and 21 four or more. Of the 333, 323 named one that was at fault during the job. |

A `late` failure is wider. It names every node of the job that has had or seen trouble: from 1 to 12 in the `parts` runs. And the check, like
the contract, takes any earlier fault of a named node. So under long churn promise 5 shows that a failure was logged, more than that it names the cause.

## Seed 4298

With the planner and contact plan of `the-tail-under-churn.md`, one of seeds 0 to 9,999 failed. In a sparse fleet a piece
lost its anchor, and its holder waited an hour for a repair before it would leave a spare. In that hour it had a good
crosslink. For the next three it had only passes, and crosslinks that were missed or led to dead peers. A holder whose
letters take over ten minutes to get down now leaves the spare at once. Spares still never go to a station, which takes
all that it gets for a product.

## The last independent checks

Each run of `benchmarks.fault_check` below was made once.

| at | seed | calls | delivered | cancelled | refused | own verdict | `overfly check` | products lost with two disks |
|---|---|---|---|---|---|---|---|---|
| `817b1b6` | 21 | 116,896 | 748 | 52 | 0 | held | held | 6 |
| `817b1b6` | 22, `parts` | 117,910 | 657 | 37 | 106 | held | | 0 |
| `817b1b6` | 23 | 115,290 | 746 | 54 | 0 | held | held | 1 |
| `817b1b6` | 24, `parts` | 124,226 | 687 | 28 | 85 | **1 late job with no failure** | | 0 |
| `ce80080`, after 28 | 24, `parts` | 130,274 | 679 | 31 | 90 | held | | 0 |
| `ce80080` | 25, `parts` | 133,584 | 672 | 38 | 90 | held | | 0 |
| `ce80080` | 26 | 129,489 | 752 | 48 | 0 | held | held | 0 |
| `7ea2d40` | 27 | 120,673 | 747 | 53 | 0 | held | held | 2 |
| `7ea2d40` | 28, `parts` | 116,840 | 664 | 40 | 96 | held | | 0 |

| | what was wrong | now |
|---|---|---|
| 28 | Frozen planners slowed the clock from 120 to about 1. The leader counted the wall time back to a client's first try at that speed, and so took a late job to be on time. | It counts at the highest speed that it has seen. |

The second run of 24 met the same case. The clock slowed again, the same job was 180 s late from its first try, and a `late` failure
named it and the site whose planners were frozen. That run had three late jobs and 25 had two, all named. Most `late` entries are
for jobs that were on time: those runs logged 106 and 109, and 26, with no late job, logged 166.

The verdict now wants 200 from every site in the last sweep, and the test of blame accuses every bystander. Both are stricter than
before. That test fails if the order's station is blamed, and the test of 28 fails without its fix. A capture that a slow host
spoils is now logged as an `overrun`. None of the three runs at `ce80080` met that, but `test_stalls.py` now does.

## Seeds from 500,000

Seeds 500,000 to 543,875 had never been played. Each batch of about 3,000 ran on the newest code, from `69b3f31` to `9a9f3d9`.
**Eight of the 43,876 failed.** All eight pass with their fixes, and one for each cause is kept as a test.

| | seed | what was wrong | now |
|---|---|---|---|
| 29 | 504875 | Two relays sent a letter towards each other's dead windows, for as long as those were open. One had just restarted, and so had found nobody silent. Repeats multiplied it, and the seed did not end. | A letter carries each peer whose window was dead, and is dropped after 12. |
| 30 | 515451, 515696 | Our first fix of 29 shunned every missed peer. With no fault, an order that had tried an earlier window in its last moment then gave up its booked one. | It waits for that one. A window that only ran out counts against nobody. |
| 31 | 542655 | Our first limit was 30. A letter that has missed every station still goes in a circle, and its repeats grew by 1.44 at each turn. | 12. On a slice of the main job no letter needed more than 11. |
| 32 | 508824 | A leader was paused between writing a delivery and logging it. The deadline passed, and no failure named the job. | Whoever logs it then logs `maybe_late`. |
| 33 | 510473 | A product was accepted on 5 s old word from a depot that had just been erased, and which its `maybe_late` named for older trouble. The check took that as word of the loss. | Before a delivery that may be late, the depots are asked once more. |
| 34 | 533668 | A job was delivered half an hour ahead of its repair, and its slots were given away. A relay still used one, which made a job late that no fault had touched. | It keeps them as a cancelled job does. |

In 537354 it was the check that was wrong. It took two partitions of one station that began together for one, and now holds each
against its own line of the fault file.

**Left open, of 32.** If all sites are down from that moment until after the deadline, a client can read the delivery before a new
leader has logged the failure. We saw that in a story, and in no seed. Closing it would make every status wait for a leader.

One new seed in 5,500 failed, so more are likely.
