# A large product was never copied over a slow network

**Mechanism.** Custody and second copies. **Harm.** Lost data.

**How it showed (L10).** At 200 Mbps, a product in parts of 50 MB never got its second copy.

**Found by.** The review at `3e71279`.

**Cause.** Heartbeats waited behind each part on the one connection, so the holder was taken for down and the fetch was cancelled. Behind that
lay fixed limits of 2 s for a small product and 20 s for a part, whatever the rate.

**Fix.** Long messages have a connection of their own. A fetch of a product or a piece ends only when it stands still: the driver counts the
bytes of long messages as they come (`Calls.ask_for_data`). A fetched piece is now the body of its reply, which would otherwise overtake it.

**Tests.** `test_a_copy_is_waited_for_as_long_as_its_bytes_keep_coming`, and `tests/runtime/node/test_terrestrial.py`. That one asked for
order between long and short messages, which no core relies on. It now asks for order within each kind, and that a short one does not wait.

**Cost.** Up to twice the connections between stations, and another form of the reply to `FetchPiece`.
The first form of the fix raised a station's peak in `tests/cluster/test_full_size.py` from 239 MB to 272, over that test's limit. Long messages
are now written in slices and let go of at once, and a station gives large blocks back to the system. Two runs then peaked at 225 and 230 MB.

**A bug that the fix made.** A site gives up its calls to a station that it does not hear, and only the leader hears plain stations. So every
other site gave up each fetch from one within a quarter of a second. That had done no harm while the piece came as a message of its own,
but now the piece was thrown away with the reply. A large product that landed at a plain station was then never delivered over a slow network, or on
a busy host. The station also queued a piece for each new try, up to 42 MB of them, which is what made `test_full_size.py` fail under load.

A call is now given up only for heartbeats that should have come (`Membership.misses`), which
`test_a_large_product_is_collected_from_a_plain_station_over_a_slow_network` tests. A piece is also copied less often on its way through a
node, and the fork server gives its free memory back before it forks. Two runs side by side on four busy cores then peaked at 211 MB at most.
