# Slow disks stopped all admission and delivery

**Mechanism.** Disks and job records. **Harm.** Security hole, crash or hang.

**Found by** independent testing under stress (model-run), as stress 4.

**How it showed.** With 0.25 s more for each sync at all five sites, at speed 120, none of 16 submissions was admitted in 40 s, and no job was delivered.

**Cause.** There were four causes besides [the confirmations](confirmations-were-never-fresh.md).

- A site discarded every piece from another station that took over 0.25 s to write, or had waited that long during a lag.
- A call on the records failed after 1.5 s, and the leader then resigned.
- A site stopped serving the records once its checks of etcd had each taken over a second, for three seconds.
- A site that had been busy [took the others for silent](a-lag-looked-like-silence.md).

**Fix.** A piece from another station has no contact to keep to, so it may wait for a wall second and take another to write. A call on the records goes on for up to 5 s while its site keeps its quorum,
and the API process tells its site that it is working on it. A check of etcd goes on for as long, while etcd says from memory that it has a leader.

**What failed.** A call on an etcd that is frozen or cut off fails after about 3 s, and no longer after 1.5 s. A leader whose etcd alone is lost resigns that much later.

**What remains.** The world's rules give a piece from a satellite 10 mission seconds, or a quarter of a wall second, to be durable. A station whose syncs take longer still refuses every downlink,
and products must come down elsewhere. A call on the records that takes over 5 s still costs a term.

**Tests.** With only the first two causes mended, 11 of 15 submissions still got 503. With the third too, two runs had 6 and 3 of 16, delivered 16 and 14 jobs, and had no election.

**Cost.** `tests/runtime/etcd/test_slow_records.py`, `test_a_call_does_not_time_out_while_the_api_process_works_on_it` and `test_a_site_whose_syncs_are_slow_stores_a_piece_in_time_when_it_comes_again`.
