# A leader that was behind with its reports fell further behind

**Mechanism.** Leaders and shards. **Harm.** Security hole, crash or hang.

**How it showed.** The reference day on real processes, at `c4e6f67` and speed 120, on a host with a load average of 45 to 60. From 09:00 repairs rose from 70 an hour to
900. From 10:23 no job was delivered for over ten minutes, and then 125 within one. One job was repaired twice while two sites had its product.

**Found by.** The main benchmark, on a busy host.

**Causes.** Reports wait in a queue at the leader, and three things made a long queue longer.

1. A product whose reports were still in the queue counted as missing, so its job was repaired. Such a repair also blames the stations on its route, which voids
   the confirmations that they have sent for any job.
2. A confirmation counts for half a second. With a longer queue none did, so each job kept asking all its stations again, and at once after a blame.
3. The queue had 10 ms of each turn of the loop, however long those repairs made the rest of it.

**Fix.** News is missing only up to the time to which the queue has been read (`FleetState.read_s`). No confirmation is asked for while the answer would be stale when it
is read. A station's report takes the place of its last one on that job if that is still waiting, and the queue has as long as the rest of the turn took, up to 50 ms.

At first all telemetry had that longer turn too. A busy leader's loop then took twice as long, and each planner's turn and each confirmation waited for it. So
telemetry has it only after a wait of 2 s (`test_a_busy_loop_gives_a_longer_turn_only_to_stations_reports_and_overdue_telemetry`). The figures are in [the sum](../what-the-fixes-cost.md).

**Tests.** `tests/simulation/test_unread_reports.py`, and `test_a_report_that_is_repeated_while_it_waits_is_read_once_and_as_it_is_now`.

**Cost.** A product that is really lost is noticed later by the length of the queue. A simulated leader has no queue, so simulations are as they were.
