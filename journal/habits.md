# An analyst's habits

This was built in commit `e03468f4`, [left out of 0.3.0](a-change-that-ci-refused.md), and brought back after it.

## A light client

A new environment with the wheel took 1,065 MB. Making the planner an extra would have broken the released `pip install`. Two distributions with files of their own
would make the whole program depend on one that no registry has, and so break an install from a git URL. `client/pyproject.toml` therefore builds the same source with six dependencies,
and its environment takes 162 MB. The price is that the two distributions own the same files, so only one should be installed.

Its first order failed, since the grid imported numba for one constant. A test now orders from a real fleet with only those six on its path.

## The finest resolution

The size of a store gives a bound, but processors, links or the deadline may bind first. So the resolution is found by bisecting with dry runs. On the tutorial's fleet, on a loaded machine,
the whole command took 2.7 s to refuse the harbour at 1 m and name 3.7 m. For a box in six parts at 5 m, it took 1.6 s to name 22 m. Only an order's largest part is tried, and no part is smaller than a tile.

## Times

Dates and durations have one form each, in `model/times.py`, which the options also take. Mission seconds stay where the reader needs them to find a line of a log or to fill in a field.

## STAPI's reference client

`pystapi-client` 0.0.1, as of its commit `3f766b1`, asks for `/` whatever URL it is given. With a token, and unless it asks for HTML, that request now gets STAPI's landing page.
The client then listed products and orders, found an opportunity, and ordered with a `resolution_m`. It drops its `headers`, and raises an error for the 201 of an order that was placed.
Overfly does not bend to those two. The client could not be installed from the registry, so it is not among the tests.

## Large orders on Kestrel

Kestrel ran on real processes at speed 30, at `b34e4619`, installed from a git URL on a loaded machine. One analyst with the default quota placed three orders at once, in any light.
All parts were delivered and downloaded. These are wall times of whole commands, from one run.

| order | parts | `order` | `orders wait` | `orders download` |
|---|--:|--:|--:|--:|
| a flood of 200 km | 16 | 3.9 s | 168 s | 3.1 s |
| a pipeline of 900 km, 2 km wide | 17 | 4.3 s | 88 s | 2.6 s |
| fifty ports | 50 | 3.9 s | 33 s | 7.2 s |

From the wheel alone, the order that `overfly init` prints was delivered and downloaded in 8.2 s.

## Two more trials

A week's standing order, with the leader killed each day, delivered exactly seven jobs, and its webhook heard all 14 messages. A first run had also made seven,
but its script verified the signatures only after the library's limit of five minutes, so it was mended and run again.

Of 269 variants of eight input files, none had a place, an orbit or a change misread. For batches only the decoding was checked.
