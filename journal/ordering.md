# Ordering: areas, dry runs and STAPI

**A dry run is admission without the last step.** It goes to the leader, and through the same loop as a real job,
so it sees the same ledger and the same planned outages. A first version had a short loop of its own, and was wrong
as soon as plans learned to avoid outages. Planning at the site that was asked would spare the leader, but only the
leader has the ledger. Dry runs queue behind all else, and two at most are under way; a third gets 503.

A dry run is a forecast. On the tutorial's fleet one said 14.7 minutes, and the order that followed it by a few
mission minutes got 38.2. Asked in simulation for the same start, both give the same second.

**STAPI keeps nothing.** An order is read from the job's story. Storing the client's own geometry would have put a
field of any size into every record, for the sake of echoing it; an order shows its tiles instead. An opportunity is
a dry run and not a look, since a look says nothing of processors or passes. Ten took 0.27 s on 40 satellites.

**Loading it must not stall a site.** `stapi-fastapi` is loaded by the first request for it, in a thread. That was
not enough: sites logged overruns of 31 and 41 mission seconds at speed 120, on the first download and the first
STAPI request.

| | longest pause of the loop while loading |
|---|---|
| in a thread | 175 and 246 ms |
| and the interpreter switching threads every 0.5 ms, not 5 | 196 and 358 ms |
| in a thread, with `tifffile` loaded before the fork | 17, 19 and 20 ms |

The wrong guess was that the loop kept losing the lock to the thread. It lost it once, while Python compiled
`tifffile`, a single large file that had no cached bytecode. STAPI now adds 18 MB, and only to a site that is asked.

**What the library needed.** It deep-copies a product for each listing, and with a bound method for a callback that
copied the whole site, until it reached an `mmap`. And it checks a CQL2 filter on the event loop, in the request and
again in the answer. Only one filter is understood here, so it is taken out before the library sees the body.

**A fleet for pictures.** At the usual `byte_scale` a tile is 64 pixels across. At 1000, four tiles make a mosaic
of 900 pixels and 5 MB, for 0.1 s of imaging in all. Most tests fly `small.toml`, and would pay for a hundred times
the bytes, so the tutorial has a fleet file of its own.

1000 was too sharp for speed 120. Real work on an output comes after its step's booked time, and took 1 to 6 mission
seconds, which adds up along a processor's steps. On a busy host 16 of 20 orders were set back with no fault.
Wider hop and look guards left it at 6 of 10. At 4000 it was 0 of 10, and the quick look is as large,
since it is made from an overview.

**Fuzzing.** schemathesis found no server error in 2,105 cases on the native API, nor in 10,428 on STAPI. It did
find that STAPI's 422 had a string where its description promised a list. It seldom gets past STAPI's `datetime`, so
4,500 more requests had good dates, with areas at the poles and the antimeridian, and odd keys: 307 were admitted.

## Tried as a new user

From a fresh clone and the README alone, on a quiet machine, `make setup` took 106 s, `up` 10 s and the first order 9 s.
etcd and a package cache were already there.

- A mosaic of 16 tiles cut from a Landsat GeoTIFF in UTM matched that file, warped by GDAL, best at a shift of no pixels,
  with a correlation of 0.997 in the green band.
- `rio cogeo validate --strict` took products of a multipolygon, a ring, a line, the antimeridian and the pole.
- schemathesis, with 200 examples for each call and all its phases, found no server error and no undescribed answer in
  4,284 cases on the native API and 11,908 on STAPI. That leaves out the stream, which never ends.
- The worst defect: `--aoi port.json --key port --download .` replaced the area with the STAC item.
- A refusal is not in the records, so `explain` reads it from `overfly.log`. Keeping refusals in etcd would add writes just
  when the fleet is overloaded. The price is that it works only where that log can be read.
