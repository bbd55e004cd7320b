# Hails

## The problem

A satellite points only for the contacts that it knows. One without crosslinks that had moved far before it heard of the move, or that lost its disk after long drift, knew none that was still possible. No word could reach it until the fleet stopped.

Release 0.3.0 tried to keep that from happening. A large move waited for the satellite's next pass, and two further versions put it off if that pass was denied or in an outage. This took 230 lines and five fixes, and still failed if the satellite was paused for the pass. It did nothing for a lost disk. The contract now lets a station call a satellite that has had no word of the pass.

## The options

| option | what it needs | verdict |
|---|---|---|
| Ground control books a hail on an idle antenna | a search for sight and idle time, a message, a rule by which a later booking cancels it, and energy that no ledger has | Not built. Only crowded fleets have bookable antennas, and elsewhere the standing plan takes nearly all idle time. |
| Each station hails whenever it has nothing to do | the same search at each station, and agreement among them on the satellite's one radio | Not built. |
| The station hails in a pass that a later version has added | nothing new in the plan | Chosen. |

Mending already gives a satellite that has moved new passes, each with an antenna, the radio and energy. Until now the station pointed for these in vain. So a hail takes nothing from any other pass by construction, denials apply to it as they are, and a fleet that never changes runs no new code.

## How it works

In a pass the satellite calls. If it has not heard of the pass, its radio only listens. The station calls after 5 s of silence, so the direction of the call tells both ends that this is a hail, and the session needs no new field.

The cores keep hails apart from the links that are up, so custody never offers one a piece. The satellite sends its telemetry down the hail, whatever its own plan says. Ground control sends word by the first pass of any kind. In the tests the word and its confirmation both cross in the first hail, also after a restart of every site.

My first version let ground control plan on a satellite's contacts as soon as it had confirmed the latest version. The rest of the hail then looked like a pass, and 2 of 80 random days with large moves and lost disks had a job that was set back with no cause. The 280 seeds of the swarm's own families had not shown it. The same had always held for any added contact that began before its satellite heard. Telemetry now lists such *forgone* contacts, and ground control treats them as cancelled.

The check holds a hail to the rules of any pass, spares it only the need for earlier word, and rejects job data in it. It also rejects a hail in a denied pass, once the station has had time without faults to hear of the denial.

## A station that the satellite has not heard of

At first a satellite answered only the stations in its own roster. One that saw only stations which had joined later was then out of reach for good: after a lost disk, and with no fault at all after one change that replaced its only station. To keep the old station until all have heard would mend only the second case.

The roster was never what made a hail safe. A caller proves its name by the fleet's authority, or on loopback by the fleet's key. The radio answers only if the world has a pass with that station now, a hail carries no pieces, and a telecommand is obeyed only for a control site's signature. So `would_answer` is gone, and the drivers state which contacts are passes. The real radio needed the station's address, number and place in the roster, none of which an end that only listens has any use for. It writes `dtn://NAME/` for a peer whose `ipn:` number it lacks.

## What was deleted

`ground/sequencer/manoeuvres.py`, the watch on moves, and the revival of passes in mending. Stored versions still open, since the codec keeps fields that it does not know. `may_wait` stays in the API for its other meaning, which is that a manoeuvre before the start keeps its time.

## What remains

I had assumed that mending always finds a moved satellite some passes. It adds them only on idle antennas, and Kestrel's standing plan leaves none. These are the passes in two days of four of its satellites, when they have no crosslinks and move together:

| moved by | passes |
|---|---|
| 5° | 116, 116, 86, 95 |
| 15° | 80, 83, 60, 65 |
| 30° | 15, 3, 8, 0 |
| 90° | 4, 3, 16, 0 |
| 180° | 0, 0, 0, 0 |

Such a satellite lacks passes and not word, so it was as much out of reach when its move waited. A fix must take time from other satellites' published passes, and the contract has no cause for the jobs that had booked those. `tests/known_issues/test_passes.py` has the case.
