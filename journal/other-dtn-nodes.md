# Other DTN nodes

Overfly's reader took only what its own writer made: `dtn:` endpoints, CRC32C on each block, and no fragments. Real
nodes send more than that, and RFC 9171 allows it.

## Checking a CRC

The reader used to encode each block again and compare the bytes, which refused arrays of indefinite length. A second,
lenient path behind that one would have meant two readers. The one reader now decodes a block at a time, and takes
the CRC over the bytes that arrived. That saves the encoding, and pays for the new cases.

These are microseconds of CPU to decode, in three alternate runs, each the best of 40 batches, on a loaded machine.

| Bundle | Before | After |
|---|---|---|
| Data, 2,400 bytes | 38.4, 34.7, 35.4 | 34.7, 35.2, 34.2 |
| Control | 20.9, 20.3, 20.5 | 19.1, 19.7, 18.2 |
| Custody signal | 13.8, 13.6, 13.9 | 13.0, 13.2, 12.6 |
| Data, 1 MB | 416, 412, 418 | 385, 381, 393 |

Encoding takes as long as before, within the noise, and gives the same bytes. CRC16 needs no library: X.25 is
`binascii.crc_hqx` on mirrored bytes.

The RFC wants a CRC on the primary block, which real nodes omit. Pieces and control bundles are signed, so they are
excused. A custody signal is not signed, and is held to the RFC.

## Fragments

Each contact reassembles its own, in memory. Custody is taken only of whole bundles, so dropping fragments loses
nothing. Memory follows what has arrived, never the total that a fragment claims.

## What was shown

With HDTN at `f92cec5c`, `tests/dtn/wire/test_hdtn.py` plays a job in the simulator. Each of the 21 nodes has a TCPCL
session with one HDTN, and each bundle goes through Overfly's codec and session, through HDTN, and back into the
receiving core. All 35 bundles (6 data, 23 control, 6 signals) came back equal and with HDTN's previous-node block, and
every promise held. With eight jobs, by hand, it was 307 bundles. HDTN never opens its port unless it has an outduct,
even one that it does not use.

By hand, a bundle from HDTN's `bpgen` was parsed and its `ipn:` destination recognised. It was then dropped, rightly, as
none of Overfly's kinds. The primary blocks that bp7-rs publishes as samples (no CRC, CRC16, CRC32C) were parsed with its
sample payload block. Its one whole sample follows a draft from before the RFC, and is refused.

## What was not

No running radio spoke to HDTN: the test's sessions have `ipn:` node IDs and no TLS, which a radio refuses. To admit
them would have weakened the authentication of contacts. Neither bp7-rs nor ION was run, and the only fragments tried were
the tests' own.
