# A station that lags has not failed

## The problem

Heartbeats came from the loop that does a station's work. So a station that was busy for over a second looked like one that was down. That cost an election, repairs, and new
copies of its products, which all made a busy host lag more. With `[ground]`, [a real day](bugs/lags-that-lose-slots.md) refused 433 jobs for it.

## The options

| option | verdict |
|---|---|
| A longer or adaptive timeout | Not built. Every real failure would be found later, and an adaptive one learns only after the first false verdict. |
| The supervisor speaks for a station that wants a processor | Not built. It notices an overdue node only after about a second, which is too late. |
| The API process speaks | Not built. Plain stations have none, and it would need a copy of every heartbeat. |
| **A thread in the station repeats its last heartbeat** | Chosen. It stops with the process, so kills, pauses and cuts are found as soon as before. |

Three more rules were needed, since the station that lags misjudges too.

- After a lag its timers fire before the heartbeats in its sockets are read, so every other station seemed silent. Silence now counts only while it listens.
- For the same reason a leader's call to the records timed out with the answer unread, and it resigned. A timeout that fires late now waits one more heartbeat.
- A pass that a station misses while its stand-in speaks is no evidence against its antennas.

## Measured

In `tests/simulation/test_lag.py`, the leader, another site or all stations are busy for 4 s of wall time, four times in a row. There is no election, no station is called silent, and no product changes its place.
120 swarm seeds with lags of up to 10 s kept every promise, half of them with `[ground]`.

## What it costs, and what it does not do

- A leader whose loop hangs for good, on a dead disk say, is replaced after about 6 s of wall time, where it took 1.
- The thread needs the interpreter's lock, so one long call that holds it still looks like a pause. So does a host that gives the process no processor at all.
- Data that has really missed a contact is still repaired. Satellites have no stand-in: their lag slows the clock.
