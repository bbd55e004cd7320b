# Ground control that was behind delivered nothing

**Mechanism.** Retries and the API. **Harm.** Other broken promise.

**Found by** the swarm, as K31.

**How it showed.** In seeds 2001436415 and 2001436425, ground control is twenty times too slow. Products lay at two sites for hours, and 109 and 146 jobs failed.

**Cause.** A site's confirmation counted for half a second, since the site may lose its disk afterwards. Reports that waited longer to be read never counted. Nor did those of two sites of which one was slow to answer.

**Fix.** Reports of any age now only tell a shard when to ask for a delivery. The sequencer then asks those sites what they have, and writes the delivery once two answer with the same bytes.
Answers do not queue with the reports. An answer stops counting if its site falls silent or restarts first, or if the leader is paused. A site that is blamed meanwhile is asked once more.
All sites are asked in the same way before a job fails, if any station has reported some of its product or reports lie unread.

**What failed.** Each delivery takes one more round trip on the ground, and four more messages at the sequencer. `AskReport` is a new message. A question that has no answer after 20 s is asked anew.

**Tests.** The first fix kept the half second, and added *standing* confirmations for when it ran out. A job still failed if the reports lay unread until its time was up,
and the wait for heartbeats [could undo an ending](an-ending-was-undone.md). Our own first version asked for ever a site that reported the product and whose answers were lost.
Collection now goes on between two questions, and stops when the job's time is up.

**Cost.** `tests/simulation/test_confirmations.py`, and the swarm's invariant `undelivered`.
