# An order for spares that never left counted as given

**Mechanism.** Custody and second copies. **Harm.** Other broken promise.

**How it showed.** `test_a_grown_output_on_a_station_gets_a_spare_though_no_other_can_store_so_large_a_piece_in_time` began to fail at a commit that only moved a leader's start by 0.3 s.

**Cause.** A station that woke from a pause sent its heartbeat and its telemetry together. If the telemetry came first, the station still counted as unreachable, and the order to copy its lone pieces
found no route. But asking what to order had already noted the order as given, so the next report, 2 s later, got none, and the pieces could stay alone for 15 minutes. The test had passed by the luck of its delays.

**Fix.** The question changes nothing. The order is noted once it has left.
