# A lost piece passed for a late one

**Mechanism.** Custody and second copies. **Harm.** Wrong answer.

**Found by** the swarm.

**How it showed.** In seeds 58302009, 11307552 and 1058307445, which have both noise and variation, jobs were late and no failure named them in time.

**Cause.** A piece that was unconfirmed at the planned end of its contact was reported as merely late. Ground control blames nobody for that, since the slow node logs it. But the piece had been lost, and nothing was slow.

**Fix.** The pacer says when a piece has left in good time for its custody signal. If none comes, the detour is reported as a failed hop, and ground control names both ends if the plan suffers. With jitter a missing signal proves nothing, so real processes, whose links run over TCP, report as before.

**Tests.** `tests/simulation/test_unnamed_causes.py`.

**Cost.** One callback for each data bundle. The loss is still noticed only when the contact ends.
