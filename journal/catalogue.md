# The catalogue of products

## The problem

Products could not be found by place, time or cloud. A search of a million should take under 100 ms, and miss none that was delivered before it began.

## The design

Each desk builds its own index from the stream of changes, so the index needs no replication and no backup. A search first catches up with the records.

An R-tree suits a small place, and an index on time a large one. Neither suits a busy place with a rare owner or a low limit on cloud, and a query planner
must guess between them. So neither was built. Ten numbers for each product are kept in arrays, 80 MB for a million, and every search scans them.

## Measured

`python -m benchmarks catalogue` gives the processor time of a page of 100, among a million products of which half lie at twenty places. The machine was loaded.

| search | p50, ms | p99, ms |
|---|---|---|
| everything | 8.4 | 13.5 |
| an owner | 4.8 | 7.2 |
| a place | 4.3 | 9.8 |
| an owner's, in a region, nearly clear | 6.7 | 10.9 |
| a week | 3.0 | 6.4 |
| a line round the world | 69.8 | 90.6 |

The line was thought to be slow for want of cache, but working in blocks took it only from 75.5 to 69.8 ms. Opening the index takes 2.3 s.

Over HTTP, with 84 products and a whole small fleet on two cores, a search took 72 ms at p50 and 100 ms at p99 while it read the records three times in a row.
With the reads side by side, a later run took 49 and 56 ms. A million products were not tried over HTTP.

`stac-api-validator` 0.6.8 was run without a network, for core, collections, features and item search. Its only errors were that it could not fetch STAC's JSON schemas,
so it is not among the tests. Schemathesis found one 500, for a body that is a list, in the library's own check.

## What it costs

Cloud cover is only in a product's first bytes, so every site reads those once, and a site without a copy fetches them. With limited lines that takes idle line time, which was not measured.
Recording the cover with the delivery would end this.
