# Pieces are cut by their real bytes

**The problem.** A plan names an output's pieces by number, long before the output exists. Plug-ins in a row can each return up to four times what they declare,
and the planned pieces then shared those bytes. Past about 31 MB a piece, no radio took them and [the job failed](bugs/output-that-stayed-failed-its-job.md).
A station could make larger ones, which [no other could store in time](bugs/grown-spare-stalled-a-station.md), so they had no second copy.

**Options.** Only the last was built.

| option | what speaks against it |
|---|---|
| Plan for the worst growth that the `size_limit`s allow | Every job pays for what few do, and a chain of 40 steps has no useful bound. |
| The maker chooses any count, and ground control learns it | A transfer that was booked before the step ended names other bytes than one from after it. Every table of holders, and the planner's repairs, would need both numberings. |
| Stream one piece through the radio in parts | The piece is still one blob for the disk, the scrub, the line and the product's parts. |
| **Cut each planned piece into equal fragments** | Ground control sees a piece only where all of its fragments are. |

Fragments are stored, carried and confirmed as pieces in their own right, and share their piece's slot. Plans, orders and reports keep the planned numbers,
so the planner did not change. A fragment has at most a quarter of what a radio takes, which is 8 to 10 MB by default.
Whether an output is too large for memory now follows from its real size too.

Modelled sizes that [vary](../docs/reference.md#variation) are cut further only if their real bytes call for it. A piece that is merely larger than its slot still
logs `large_output`, since promise 5 asks for that cause.

**What went wrong first.** The swarm was played with every step's output cut in three. Of 200 seeds, 20 failed, for two reasons.

- A station with only some fragments of a spare had nothing to report, so it was never told that the job had ended. It now lists that output with no pieces.
- Satellites asked each other about planned pieces. Nobody answered for a stray fragment, so it was copied again and again, to eight satellites. They now ask about each fragment.

After that, 507 of 510 seeds held. In the other three, a fragment stayed on four to six satellites where three are allowed, since ground control orders only whole pieces deleted.
[Stray fragments are now reported](bugs/scattered-fragments.md), and deleted or gathered.

**What it replaced.** The two bounds on what a step may write, the question whether an output will leave its node, the eightfold limit on a station's messages,
and a line's back-off for pieces that no radio takes. What a step reads is now limited by its host's memory.

**Tests.** `tests/simulation/test_fragments.py`, and the tests of grown outputs in `test_plug_ins.py`.
