# The replacement of a lost copy was forgotten, or refused

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**Found by** the swarm, seeds 1000306, 3619319 and 13619319, in which the longest waits for a second copy were followed.

**How it showed.** Pieces had one holder for up to 128 minutes, though contacts could have carried them sooner.

**Cause.** A holder that restarted forgot which pieces had lost a copy, so they fell behind hundreds of others. It also forgot which had a spare already, and sent those first.
And neighbours whose stores were a fifth to a half empty refused such pieces, since the room was booked.

**Fix.** Both facts are on the disk. A lone piece that has lost a copy to a fault needs no loan while a tenth of the store stays free. A job that loses its room is named in a `room_taken`.

**Tests.** The last three of `tests/simulation/test_lone_pieces.py`.

**Cost.** A sync for each spare, and for each change in what is lost. Each figure is of one run of seeds 3619319 and 13619319.

| | before | memory alone | room alone | both |
|---|---|---|---|---|
| pieces alone for over an hour | 79, 56 | 86, 68 | 43, 37 | 40, 25 |
| longest wait, min | 126, 128 | 110, 144 | 109, 133 | 88, 86 |
| failed jobs | 29, 11 | 17, 12 | 28, 10 | 15, 11 |

**Why jobs fail there.** Of the [29 that failed](link-time-was-taken-and-not-used.md), 25 found too little storage for a repair. The count moves between 15 and 29 with small changes, so one run cannot blame a rule.

**What remains.** Waits of an hour and a half. Before the fix, four fifths of the spares that satellites stored had two running holders already, and two thirds of all spares' airtime went to pieces that the peer had or refused.
