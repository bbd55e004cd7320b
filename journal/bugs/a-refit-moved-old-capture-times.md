# A refit moved old products' capture times

**Found by** independent testing of the clients, and of the operator's tools (model-run).

**How it showed.** After a change of `capture_s`, an old product's STAC item ended 45 s later than its history said.

**Cause.** The item took the camera that the satellite has now.

**Fix.** It takes the fleet as it was at the last capture.

**Tests.** `test_a_capture_keeps_its_end_once_the_cameras_have_been_refitted`.

**Cost.** None.

**What remains.** A stop or a restore on a fleet file with another `capture_s` still moves the end, since the earlier file is then no version of the fleet.
The product would have to state it, which changes every checksum. See `tests/known_issues/test_old_items.py`.
