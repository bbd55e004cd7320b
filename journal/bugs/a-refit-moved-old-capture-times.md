# A refit moved old products' capture times

**Found by** independent testing of the clients, and of the operator's tools (model-run).

**How it showed.** After a change of `capture_s`, an old product's STAC item ended 45 s later than its history said.

**Cause.** The item took the camera that the satellite has now.

**Fix.** It takes the fleet as it was at the last capture.

**Tests.** `test_a_capture_keeps_its_end_once_the_cameras_have_been_refitted`.

**Cost.** None.
