# One dishonest member could use up another's memory, disk or time

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed.** In a test, a station announced a message of 4 GB, and a site began to gather it. Made-up pieces that were said to take no room could fill a disk, and a few bytes
of a header could make a step ask for an image of any size. Floods of small messages could keep the leader's loop and the records busy.

**Found by.** It was a known issue, left by [the fix for one bad message](one-bad-message.md).

**Cause.** Stores and plans count modelled megabytes, which are whatever a label says. Nothing counted real bytes, or a sender's share of the time.

**Fix.** Whatever a satellite or plain station can make another node keep or do has a limit. No piece that has been taken is deleted for it, and the sender of one that is refused keeps it.

| what | limit | where |
|---|---|---|
| pieces | their real bytes are charged to an account, which leaves half of the free disk and four fifths of the free memory. A satellite has one for each sender. A station has one for all, and a budget for each job under way | `dtn/rations.py` |
| jobs with pieces at a station | 5,000, besides those with a budget | the same |
| a step's inputs and output | eight times the planned size, and 64 MB more. Past that its job fails with a reason | `model/real_sizes.py` |
| a message, and each queue of messages | what a radio takes, and 128 MB | the same |
| a built-in operation, a quick look | a share of address space that follows from the plan; a small, uncompressed image | `imaging/` |
| a route, a lineage | 500 hops; as many steps as a job may have | `model/vetting.py` |
| a plain station's connections | eight, with one long message at a time, and 3 ms of each turn of the loop | `runtime/node/terrestrial.py` |
| reads of the records for one node | 100 at once. It reports the rest again | `ground/turns.py` |
| one witness's failures in the incidents | 500 that wait, or come between two ticks | `ground/estimation/incidents.py` |

The last was at first 50,000 for all witnesses together. That bounded the memory alone: one liar pushed everybody else's evidence out, and a test that made incidents of its misses took 43 s, in what is one turn of the leader's loop.

**Tests.** `tests/simulation/test_greed.py`, `tests/runtime/node/test_terrestrial.py`, `test_one_senders_flood_waits_only_up_to_a_limit`,
`test_a_peer_that_reads_no_acknowledgements_is_cut_off`, `test_only_so_many_bytes_of_control_bundles_wait_for_a_contact` and
`test_a_flood_of_made_up_misses_is_weighed_only_in_part_and_hides_no_other_witness`.

**Cost.** A stored piece's label has one more field, and stations have one more request, `AskBudgets`. An honest node whose disk or memory is nearly full refuses pieces sooner. While made-up pieces fill a
station's common account, it takes a new job's pieces only once a leader has told it that job's budget. The time that the counting takes was not measured.
