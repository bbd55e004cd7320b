# Passes booked on demand

**The problem.** Several times more of Kestrel's satellites are in sight than it has antennas, and the standing plan gave them
turns whether or not they had a product. So a product waited for a turn, or crossed slow links to a satellite that had one. On paper
the slowest tenth of jobs spent 3.5 min on the way down, and 1.9 with 16 antennas a station.

## What was built

Half of a crowded station's antennas stay out of the standing plan, and the route search books them.

The figures are means over four paired seeds of the reference day's first 12 hours with 5% churn, simulated, and every run
passed `overfly check` (`python -m benchmarks overload main --hours 12`). One seed's p95 moves by about half a minute by chance.

| standing plan | booking | p50 / p95 / p99, min | TB moved |
|---|---|---|---|
| all antennas, turns of 120 s | none | 35.9 / 60.2 / 80.3 | 44.7 |
| all antennas, turns of 60 s | none | 36.1 / 60.9 / 81.2 | 45.6 |
| all antennas, turns of 30 s | none | 36.4 / 61.1 / 81.9 | 46.0 |
| **16 antennas, turns of 120 s** | 14 antennas | 35.5 / 59.4 / 79.2 | 40.3 |
| 16 antennas, turns of 60 s | 14 antennas | 35.4 / 59.8 / 79.6 | 40.2 |
| 16 antennas, turns of 30 s | 14 antennas | 35.6 / 59.6 / 81.0 | 40.8 |
| 16 antennas at each station, as a ceiling | none | 34.3 / 57.6 / 76.7 | 38.9 |

There a booking had to gain 20 s for any job (the commit "Book passes on demand for products"). It now has a price in the
objective, so that a slow job or a repair books more readily than a quick one. On a later planner:

| price of a booking | p50 / p95 / p99, min | TB moved | on paper: tail, min | on paper: bookable antennas in use |
|---|---|---|---|---|
| no bookable antennas | 35.4 / 59.9 / 78.9 | 44.7 | 50.8 | |
| **30** | 34.9 / **58.7** / 78.6 | 40.8 | 49.2 | 50% |
| 100 | 34.8 / 58.7 / 78.1 | 41.3 | 49.6 | 40% |
| 300 | 35.3 / 58.7 / 78.1 | 41.8 | 49.7 | 22% |

On paper means hours 8 to 13, and the *tail* is the mean latency from the 88th to the 98th percentile. With 16 antennas a station
it is 48.7, so without faults booking has three quarters of the ceiling's gain. Under churn it has 1.2 min of 2.7, and the aim
was 2 to 4. Half as many standing passes make commands slower: in four hours on a generated map, the tail's commands took
1.8 min and not 1.2, while its downlinks took 3.8 and not 4.7, and its repairs 7.9 and not 9.2.

Whole days, with a fifth seed of churn and one run each, agree. All four passed the check, with no job late or failed.

| day | booking | p50 / p95 / p99, min | urgent p95 | largest jobs' p95 | refused | TB moved |
|---|---|---|---|---|---|---|
| reference | no | 37.3 / 63.2 / 87.2 | 54.6 | 71.1 | 12 | 104.4 |
| reference | yes | 37.1 / 62.2 / 84.8 | 54.5 | 70.3 | 12 | 96.4 |
| `--map 7`, not used in tuning | no | 41.9 / 74.7 / 108.9 | 64.4 | 89.5 | 44 | 112.0 |
| `--map 7` | yes | 41.4 / 73.8 / 111.7 | 62.4 | 88.1 | 43 | 105.2 |

Sparse fleets, stations with one antenna, and stations with more antennas than half the satellites in sight keep every antenna in
the standing plan, which is then as it was.

## Wrong guesses

- *Commands need only seconds, so shorter turns would keep satellites in touch better.* They gain nothing with booking, and lose
  without it. Repointing takes 30 s, so turns of 30 s leave an antenna connected for half of the time, and not four fifths.
- *Repairs would gain if quick jobs left more antennas free.* A price ten times as high changes nothing at p95.

## Why it is built this way

- **The route is the word.** A satellite reads a booked pass from the route of what it is to send. So a relay needs no
  command, nothing has to be confirmed, and a relay that restarts finds the word on its disk with the piece. The price is that
  a relay's pass begins 30 s after the first piece has come. A command for the relay would save that, and was not tried.
- **A station is sent its whole schedule**, and its heartbeats say which version it has. One rule then covers a lost message, a
  restart, an empty disk, a withdrawal and a new leader.
- **Bookable antennas are wholly apart from standing ones.** A booking that could displace a standing pass would need word to
  every node that might route over that pass.
- **A row of `contacts.csv` needs both ends.** Each logs `pointed`, and the record joins those events. So the two drivers and
  `overfly merge` share one rule, and a node that is killed loses no row.
- **A pass that never opens accuses nobody.** Silence may only mean that word did not arrive.
- **A repair may free a pass, and an ended job may not.** A repair often wants the same satellite a minute later, where its own
  old pass would be in the way. An ended job gains nothing from that, and its ends may have pointed already.
- **A pass stays open 15 s after its last piece is due**, which is an eighth of a second at speed 120. With 5 s the tail is 0.3 min
  shorter on paper, but every product would then depend on the host's timing.

## What is left

A node forgets what it has pointed for when it restarts. If both ends of a withdrawn pass never heard of that, and the station
restarts during that pass and is given another for the same antenna, the two rows overlap in `contacts.csv`. The antenna stays
reserved while its station is suspected, so this also needs a lost message that nobody notices. The swarm has not met it.

Untried: letting an idle bookable antenna serve commands until it is booked, which might win back some of their delay.

## The design as of 8 January 2027

The standing contact plan follows from the fleet file alone (`contacts/plan.py`), so every node knows it. Where many satellites
compete for few antennas, it uses only some of them, which keeps everyone in touch. The others are *bookable*: the route search
may book one, with the satellite's radio, for just as long as a product needs (`planning/routing/booking.py`).

| who | has word of a booked pass from | where |
|---|---|---|
| the satellite that made the product | the route in its command | `satellite/worker.py` |
| a relay | the route in the first piece that it receives | `dtn/custody.py` |
| the station | its whole schedule, which the leader sends again until a heartbeat confirms it | `ground/sequencer/pass_schedule.py` |

Each end points only if it has word before the pass begins, and logs `pointed` (`dtn/bookings.py`). If both have, the pass is
in `contacts.csv`, with its `added_s`. If only one has, nobody is suspected, and the pieces take a detour over standing passes.
Commands and telemetry never depend on a booked pass. A repair frees the passes that it gives up, unless it is too late to tell
their satellites. Such a pass stays on its station's schedule. A job that has ended keeps its passes reserved until they are over.
