# A large product was never copied over a slow network

**How it showed (L10).** At 200 Mbps, a product in parts of 50 MB never got its second copy.

**Cause.** Heartbeats waited behind each part on the one connection, so the holder was taken for down and the fetch was cancelled. Behind that
lay fixed limits of 2 s for a small product and 20 s for a part, whatever the rate.

**Fix.** Long messages have a connection of their own. A fetch of a product or a piece ends only when it stands still: the driver counts the
bytes of long messages as they come (`Calls.ask_for_data`). A fetched piece is now the body of its reply, which would otherwise overtake it.

**Tests.** `test_a_copy_is_waited_for_as_long_as_its_bytes_keep_coming`, and `tests/runtime/node/test_terrestrial.py`. That one asked for
order between long and short messages, which no core relies on. It now asks for order within each kind, and that a short one does not wait.

**Cost.** Up to twice the connections between stations, and another form of the reply to `FetchPiece`.
The first form of the fix raised a station's peak in `tests/cluster/test_full_size.py` from 239 MB to 272, over that test's limit. Long messages
are now written in slices and let go of at once, and a station gives large blocks back to the system. Two runs then peaked at 225 and 230 MB.
