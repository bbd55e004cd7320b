# Scenarios in place of kept seeds

The swarm's tests kept 29 seeds that had once failed. But any change to the planner moves what a seed meets. We disabled
each fix in turn, by changing its source as it was imported, and ran the seed and the scenarios. **Only 8 of the 29 seeds
still failed.** They would drift too, so all 29 are gone. Each mutation below fails the test beside it.

Picking new seeds was not tried, since those would last only until the next change. A scenario aims its faults by the
plan and by events, and so follows the planner.

*New* marks a test that was written for this. Without those, 17 of the 34 mutations failed none of the scenarios of their subject.
Tests are in `tests/simulation/` unless a folder is given, and their names are cut short.

| seed | the bug | the mutation | seed fails | the test that fails |
|---|---|---|---|---|
| 5 | One control site kept the only copy of a product. | Only control sites keep products. | yes | `ground_faults`: a lost copy of a product is made again |
| 168 | A count of copies outlived its job. | The sweep does not tell custody to forget. | no | *new* `second_copies`: a satellite that made a second copy forgets |
| 182 | No second copy while no repair could be found. | No spares for a stuck job. | no | *new* `second_copies`: while no repair can be found |
| 230 | No second copy of a replaced attempt. | No spares for replaced attempts. | no | `blame`: a saved attempt that was given up for lost |
| 4888 | The same, when it was half shipped. | A maker spares only what it has saved. | no | *new* `second_copies`: of an output that was only half shipped |
| 2170 | An earlier leader's replaced attempt was never superseded. | Reports do not add to the replaced attempts. | no | *new* `second_copies`: the next leader supersedes |
| 4298 | A lone piece waited while its last good contact went by. | The ground always counts as near. | no | *new* `second_copies`: at once if the other holder is silent |
| 2642 | An unnoticed restart was taken for a long outage. | It is taken to have lasted 20 minutes. | no | *new* `tests/ground/estimation`, `failure_detector`: a restart that no neighbour noticed |
| 7275 | The check took a relay to know of a loss. | An hour is word of a loss at a satellite too. | yes | *new* `tests/audit`, `custody`: no length of time is word |
| 296 | A cancelled job's slots were given away. | It frees them at once. | yes | `ground_faults`: a cancelled job keeps its slots |
| 1142 | The same, with pieces already in the radio. | It frees them once its satellites have heard. | no | `blame`: delivered ahead of its repair; *new* `station_faults`: pieces that a radio already has |
| 482 | A partition was blamed on one side only. | A site does not count itself as troubled. | no | *new* `station_faults`: a partition that may have kept a client waiting |
| | | The leader does not name itself beside a station that is cut off. | no | *new* `station_faults`: a partition that sets a job back |
| 501 | Lateness was not counted from the first try. | No time is taken to have gone unseen. | no | `ground_faults`: a job that waited out a loss of control |
| 708 | A waking site admitted an old submission. | It passes submissions on at once. | no | `ground_faults`: a waking site does not admit |
| 719 | A job without a second copy on the ground never ended. | No time limit once the product is down. | no | *new* `station_faults`: a job whose product is down |
| 1340 | A new leader sent orders through a silent site. | Nobody is silent at the start of a term. | no | *new* `station_faults`: a new leader sends no order |
| 172 | A relay counted on a holder that the ground had given up. | The relay ignores whom an order blames. | yes | `custody`: a relay keeps its copy |
| | | Orders blame nobody. | yes | *new* `second_copies`: the orders of a repair tell relays |
| 11210 | A relay waited four hours with the only copy. | Relays adopt nothing. | no | `custody`: a relay leaves a spare |
| 23588 | No order could reach a lone holder. | It leaves no spare unasked. | no | `custody`: a holder that no order reaches |
| 23948 | A repair waited hours for a lost detour. | Every detour is believed. | no | `orbit_faults`: a detour is not waited for |
| | | No spares while a repair is far from its end. | no | *new* `second_copies`: while a repair is hours from its end |
| 26034 | A product was accepted on a lost site's word. | Word from before its trouble counts. | no | `ground_faults`: a product is not accepted on the word |
| | | The job is not told of the site's trouble. | no | *new* `station_faults`: a product is not delivered on the word |
| 6510 | The nemesis erased two of three sites. | It does not wait for a site to catch up. | no | *new* `tests/swarm`, `nemesis`: it erases no second site |
| 504875 | A letter went back and forth for ever. | It does not carry the peers that it missed. | not done in 300 s | `tests/dtn`, `forwarding`: a control bundle tries each dead window once |
| 508824 | A delivery was told late, with no failure. | The wait for the log is not noticed. | no | `blame`: written in time but told late |
| 510473 | A product was accepted on the old word of a blamed site. | The sites are not asked again. | no | `blame`: depots that are blamed for a delivery |
| 515451 | An order gave up its booked window. | A letter is rerouted once any window with its peer has closed. | yes | `tests/dtn`, `forwarding`: a control bundle left over from a sound window |
| | | A window that only ran out counts against the peer. | no | the same |
| 533668 | A job delivered ahead of its repair gave away its slots. | Only undelivered jobs keep them. | yes | `blame`: delivered ahead of its repair |
| 537354 | The check took two partitions for one. | Faults are told apart without their length. | yes | *new* `station_faults`: two partitions that begin together |
| 542655 | A letter went in a circle for too long. | The limit is 30 again. | no, but takes minutes | *new* `tests/dtn`, `forwarding`: a control bundle that goes in a circle |

## Wrong guesses

- The first scenarios for 182 and 4888 passed with their fixes disabled. In one, the rule for repairs that are hours from their
  end made the spare instead. In the other, detours carried the remaining pieces away, so the output was saved after all.
- A whole-fleet scenario for 2642 failed with the fix in place. The maker was erased before its report had come down, so the
  ground could not know of the copy, and ordered the capture again. That costs only time. The rule is tested by itself.
- The old test of 542655 compared the crossings with the limit itself, and so passed with any limit.
