# Items, and other people's programs

## A product is described where it lies

**The problem.** After a restore, each of five sites lists the whole archive again. To make an item, a site fetched the product's whole first part over its line.
With no client at all, 92 GB crossed the lines for 21 GB of products. Downloads queued behind those reads, all at the first holder, and three of 57 timed out.

| option | what it costs |
|---|---|
| Rank the catalogue's reads last on a line | The 92 GB still cross, and the catalogues are sketches for as long as users download. Not built. |
| Store the item at delivery | Every job's commit and every backup grows, each new field needs a conversion, and old products still need a read. Not built. |
| Have a holder read the product, and send what it says of itself | One small message for each site. **Chosen.** |

A holder keeps its last 32 descriptions, so five sites that ask together cost one read. That replaced the slots in the records through which the desks shared items,
and so two commits for each product. Where lines are limited, the holder that is asked first for a download now depends on who asks, and for which part.

| a restored fleet with lines of 300 Mbps, at speed 30 | relayed for no client | downloads over 4 s | slowest | all downloads |
|---|--:|--:|--:|--:|
| before, 55 products, three runs | 92 GB in a run without clients | 2 to 3 | 4.0 to 18.2 s | 41 to 56 s |
| after, 72 products, one run | 0 | 0 | 1.9 s, its time on the line | 18 s |

The two backups are from different runs of one seed of the fault check. That seed broke the rule `restore` twice before, and now holds.
A quick look still fetches the first part, since it needs pixels and a user asks for it.

## An item's end comes from the job's history

The item added the fleet's present `capture_s` to the last capture's start. The product could state the length, but that changes every checksum and does nothing for old products.
The history, an old one too, has each capture's slot, and expires no sooner than the product. So the item uses that, and no stored data had to change.

The first guess was that a slot is as long as its capture. Around a refit, plans book the longer of the two cameras' times, and a capture of 15 s ended after 60.
So the history now gets the true length when the job ends. A job that has lost its history states the start of its last capture as the end, and guesses nothing.

## What real clients showed

| client | result |
|---|---|
| odc-stac 0.5.3 | It needs `proj:transform` and `eo:bands`. With them it gives the product's own pixels, also across the antimeridian. |
| GDAL 3.10, STACIT | The same, from a search's URL and through its pages. It drops `GDAL_HTTP_HEADERS` there, so the token goes in `GDAL_HTTP_BEARER`. |
| GDAL 3.8 and 3.9 | They do not know `proj:code`, and find no asset without `proj:wkt2`. |
| GDAL 3.6 | It insists on `proj:epsg`, which version 2 of the extension forbids. It cannot use the item, and opens the product's link. |
| pystapi-client 0.0.1 | It asks for `/`, which now gives STAPI's landing page to a token that comes from no browser. It lists products, orders and opportunities. It never sends its `headers`, and raises at the 201 that STAPI prescribes for an order. |

That client stops at an empty page. Pages of opportunities could be empty too, after 20 days without one, so both lists now search on until they have an entry or the client has left.

A webhook's 410 is in the records, since it must outlast the clerk. A rest is only in the clerk's memory, so a new clerk calls once and is told again.

The form of custody signals with gaps was checked against ION's source, and not against a running ION.

## A frozen lender

A new leader took up the offer that the frozen one had made, and gave it 20 s to take in the ledger. The jobs that were sent to it waited as long.
Borrowing only from sites that are heard mends that case, but not a host that only plans, which sends no heartbeats, or one that freezes as the loan begins.
So a lender also gets no request until it has spoken during the loan, after which two seconds of silence end it. The slowest of twelve jobs now waited 0.2 s.
