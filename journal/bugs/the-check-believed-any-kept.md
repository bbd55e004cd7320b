# The check believed any `kept`

**Mechanism.** The check and the tests. **Harm.** Wrong answer.

**Found by** independent testing of `overfly check` with doctored records (model-run). No node was seen to log such a line.

**How it showed.** A `saved` with one holder passed, once the record also had a station's `kept` of that piece from before its capture.

**Cause.** A node may be killed between a write and its `stored`, so a `kept` needs no `stored`. The check asked for nothing in its place.

**Fix.** The node must have made or held the piece by then, or have been in reach of a node that had held it: in a contact, or as one station of another.

**Tests.** `test_a_piece_that_is_kept_before_it_was_made`, `test_a_piece_that_a_station_keeps_before_any_pass_of_its_holders`.

**Cost.** The check looks through a node's contacts for each `kept` that nothing else explains.

**What remains.** It does not ask whether that contact worked or had room, or whether the sender still held the piece.
