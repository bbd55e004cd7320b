# Stated pixels

## The problem

Eleven bugs had one cause: a fact about a product's pixels followed from something else. The resolution followed from a count of bytes and from a least number of pixels.
Whether a pixel had data followed from its value, a band's meaning from its place, and a collection from the last step.

## The resolution

A processing step may have `pixel_m`. An order puts it on the one step that is named after its recipe, and its grid then has just those pixels, centred on the area.

| question | option | result |
|---|---|---|
| the least number of pixels | remove it | Not built. Every product of the main job would change, and a Kestrel `change` would have about 100 pixels for each tile. |
| | keep it unless a resolution was ordered | Chosen. A detector's order always states one. |
| where the fact travels | in the step's `parameters` | No new field, but it would collide with a plug-in's own names. |
| | a field of the step and its task | Chosen. |
| stored keys | count it in the fingerprint | An order that is repeated after an upgrade would get 409. |
| | leave it out, and refuse a job whose sizes give another | Chosen. The sizes are in the fingerprint, so it adds nothing. A reader of products may ask for coarser pixels, so there it counts. |
| what a pixel of layers weighs | take any `output_ratio` over 1 for weight | It is the default for earlier fleet files. Alone, it is wrong for layers that are both heavy and coarser. |
| | `pixel_bytes`, and a check of the result | Chosen. |
| a detector's size | try it at several resolutions | Not built. One scene's average says nothing of its busiest tile. |
| | 500 kB for each capture | Chosen. 64 captures then stay well within what a step may read. |
| small orders from cells | the desk's rule, in runs too | Not built. At Kestrel's `byte_scale`, no order of one tile would share. |
| | hold the merge to 4,096 pixels on the ordered ground, where the cells have them | Chosen. |

## Zeros

| option | result |
|---|---|
| keep 0 as the no-data value, and store zeros | Land reads as no data, so the mean of a mask is still 1. |
| add one, and lower the offset | Whoever reads the stored values gets other classes. |
| a mask for the whole file | STAC has no field for it, so a loader that goes by the item would read holes as class 0. |
| a no-data value that no pixel has | Chosen. The item, the VRT and the console already follow it for layers. |

A `Raster` whose four bands are all 0 still has no data there, since that is how plug-ins make holes. One that needs such pixels yields `Layers`.

## A missing near infrared

Three bands would have needed a second layout in every kernel, and a product of mixed scenes has the band in places. So the fourth band stays, and has no data.
A key such as `needs_infrared` would be safe only if it were on by default, and that would stop every plug-in that reads only colours.
To run the plug-in with several stand-ins needs no key, and costs time only on such scenes. It does not cover what a plug-in draws from `context.earth`.

The first version did not mark the sample of `overfly op try`. Trying the four examples on a real scene of three bands showed that.

## Near infrared for each pixel

At first only a shot said that it lacked the band. So a tile of mixed scenes lost what had been measured, and the second of two steps did not know where the first had blended green in.

| option | result |
|---|---|
| ask the scenes again when the product is written | Not built. By then green has been blended into its neighbours. |
| a mask after the pixels of each output | Not built. It adds a bit to each pixel, and a large capture would have to read its scenes a second time after its last row. |
| 0 in the fourth band, as in a product, and a header that says so | Chosen. It adds nothing to the pixels, and a large capture writes it strip by strip. Green is put back when the output is read. |

Each built-in step resamples the marks as it does the pixels, so it does that work twice, though only on mixed scenes. Nothing says where a plug-in moves a pixel, so [its runs with other stand-ins](bugs/a-plug-in-lost-measured-near-infrared.md) tell.
The first marks were 0 for a measured pixel. GDAL's mean turns a 0 into 1, since 0 is its no-data value, so `change` lost all of its pixels. They are now 1 and 255.

## What it cost the main job

600 seeded Kestrel jobs of one to six tiles gave the same bytes as release 0.4.0. Their imaging took 2.99, 2.53, 2.54 and 2.53 s of CPU with that release,
and 2.81, 2.58, 2.60 and 3.71 s with this, run alternately on a shared machine. A whole day was not timed.
