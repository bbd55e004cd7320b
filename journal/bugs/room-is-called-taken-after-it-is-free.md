# Room was called taken after it was free again

**Mechanism.** Blame. **Harm.** Other broken promise.

**How it showed.** `room_taken` named a job 25 s after the other job's data had left the store, and minutes before the room was needed.

**Found by.** The swarm, in seed 49300740.

**Cause.** There were two. Ground control acted on the store's last report, however old that was. It also counted the room that a repair had booked for data in the store, though a later report showed that data to be gone.

**Fix.** A store that seems too small is asked for a new report. The verdict follows at once on one that is under 30 s old, and `known_s` gives its time. The old report decides only once half of the time until the room is needed has passed. Booked room counts only as far as the store reports data in it, unless the plan is still bringing some.

**Test.** `tests/simulation/test_stale_room.py`.

**What failed.** We first let the old report decide when one question went unanswered. A store that has just restarted is exactly the one that does not answer. An answer that took four minutes to come down was no better than none.
The second cause showed only after that. It had also kept one case of `test_overstays.py` passing, in which the store had 40 MB to spare all along. That case now has a larger job.

**Cost.** One poll for each such store every five minutes. A store that cannot be reached delays the repair by up to an hour.

**What remains.** Data can still leave in the seconds between the report and the verdict.
