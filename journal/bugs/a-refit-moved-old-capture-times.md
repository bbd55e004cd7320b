# A refit moved old products' capture times

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the clients, and of the operator's tools (model-run).

**How it showed.** After a change of `capture_s`, an old product's STAC item ended 45 s later than its history said.

**Cause.** The item took the camera that the satellite has now.

**Fix.** It takes the capture's length from the job's history, which is stored at delivery: see [items and other programs](../items-and-other-programs.md).

**Tests.** `test_a_capture_keeps_its_end_whatever_becomes_of_the_cameras`.

**Cost.** None.
