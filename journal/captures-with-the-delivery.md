# A product's captures go with its delivery

## The problem

`change --since KEY` needs to know when KEY captured each piece of ground, and a repeated order must be the same job whatever has been removed since.
Only the plan's times outlasted a product, and those are too early for a capture that began late. A product of other products had its times in up to 512 further histories.
And a capture had [one baseline](one-baseline.md), so a tile over two earlier ones took the earlier time, and was refused if they were over a day apart.

## The design

- A site reads the captures from the product's own header while it sums the pieces. They are part of the `Delivery`, on which two sites must agree.
  So they are in the job's record and in its tombstone, and with those in the archive and in every backup.
- A capture carries the boxes and times of the earlier captures under it, and `change` draws each pixel's past at the time of the top box.
- A delivery from before data format 11 lists no captures, and still goes by its plan. Its job's fingerprint is still recognised, since `baseline_s` is worked out as before.

## Options

| question | option | result |
|---|---|---|
| where the true times come from | the satellites' reports | Tried earlier. A paused satellite never reported its end. |
| | the product's STAC item, when the order is made | Tried earlier. A removal moved the baseline, and a repeated order got 409. |
| | the product's header, at delivery | Chosen. It adds about 30 bytes to a record for each whole tile, and 65 for one with an outline. |
| a tile over several earlier ones | cut the order along the earlier tiles | Not built. It changes the number of captures after the parts and the quota have been worked out. |
| | the capture carries the boxes | Chosen. This was once turned down as state in orbit, but what had gone wrong there was the replay of withheld pixels. A box is a stated fact. |
| `--new` after a removal | keep a raster of last looks | Not built. It needs a family of records, and keeps pixels that their owner has deleted. |
| | no data wherever a removed product may have seen the change | Not built. A real new change would then never be marked, since the next period compares with this one. |

## Left

The boxes do not say where a product had cloud. Where the upper of two overlapping tiles has a hole, the lower one shows, and that strip of 700 m has the upper one's time.
`--new` still reads the earlier products, and so marks a change again if the one that first showed it is gone. Both are in `tests/known_issues/test_old_change.py`.
