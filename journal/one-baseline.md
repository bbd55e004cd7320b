# One baseline

## The problem

A standing `change` compared each pixel with its last clear look, in orbit. So a capture carried up to 64 earlier looks, with their outlines, grids and notes of
withheld pixels, and the satellite drew each again from the simulator's Earth. Wherever that replay was wrong by a pixel, the baseline moved past a change, and every later
product said "no change". A gain with the colour of haze, the edges of a scene's gaps and a tile with a thousand holes all did that. Towns and deserts had no data at all,
since four bands cannot tell a roof from a cloud.

## The design

- A job has one baseline. A standing order fixes it when its first period opens, so a lasting change is in every product, whatever became of the others.
- The default baseline, "the scene before", differs from pixel to pixel where scenes of several dates adjoin, so no single time can stand for it. `before_baseline` says
  that the default holds as of `baseline_s`.
- What is new is the difference of two delivered products. The desk works it out on request, going back until each pixel has a look.
- A fifth band says why a pixel has no data, and a scene may state its cloud.

## Options, and what failed

| question | option | result |
|---|---|---|
| where the last looks live | a raster for each part in the records | Not built. It needs a family of records, a place in backups, and one more raster for each period that can still be fetched. |
| | read the products on request | Chosen. It stores nothing. A removed product leaves no data where it may have been the last look, and the file names it. |
| the edges of an old change | the plain difference | Two views of the same synthetic ground marked 61, 8 and 3 of about 3,000 pixels as new, at three resolutions. |
| | no data where a shift of one pixel explains it both ways | Chosen: 5, 1 and 0. What is left are fields smaller than a pixel, which one view catches. |
| | averaging the synthetic Earth before comparing | A wrong guess. The counts did not fall. |
| the fifth band's bytes | fewer pixels, for the planned size | Pixels are 12% coarser for every user, and a sparse product still grew by 11%. |
| | the same pixels | Chosen. Admission allows a quarter more disk for a `change`. |
| an edit of the area | begin again from the baseline | It marks every old felling as new after a trim of 90 m. |
| | read the earlier series at each pixel's centre | Chosen, with the rule on edges reaching a pixel and a half. |

The seeded test, which holds products against the two scenes that it wrote, found a bug that the earlier tests had missed. Through a gap in the later scene a capture shows the
earlier one, and a pixel that blended both was off by up to 0.28 of NDVI. Its present is now the mean of the shared ground alone, and it has no data if that is under half.
Of 200 seeds, none was then off by more than 0.105, which is the rounding of dark red. To drop every pixel with under half shared was simpler, but left 26 pixels of over 900 among bright specks.

Without the rule on haze, thin haze that the mask misses is a difference like any other. Around small clouds with hazy edges, 3 of 1,869 pixels were marked. A scene that states its cloud has none.

Ground that the baseline does not show has no data until its owner moves the baseline. To take the first later look instead would have been the moving baseline again.

## Cloud in the baseline

At first the baseline was still each pixel's latest *clear* scene. Where the named scene had cloud, one 17 months older stood in, and the product said that it had data. A felling from before `--since` then read as a loss, and a real loss on regrown ground as no change.
The baseline is now the latest scene that has the pixel at all, and its cloud is no data. Two tests had pinned the old behaviour. They now assert the holes, and that an earlier `--since` shows the loss.
