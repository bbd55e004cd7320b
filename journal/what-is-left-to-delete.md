# What is left to delete

The new concepts of 0.2.0 were meant to make `src/` 4,000 lines shorter than at `e5623a60`. It is 6,633 lines longer instead, and a search for things to delete
found only 74 lines. These are the lines of Python, before the work, at their peak, and after that search.

| package | `e5623a60` | `11d05a46` | `bb219695` | change |
|---|---|---|---|---|
| `ground` | 14,096 | 16,481 | 16,458 | +2,362 |
| `model` | 5,164 | 6,395 | 6,395 | +1,231 |
| `runtime` | 11,095 | 11,769 | 11,701 | +606 |
| `imaging` | 3,930 | 4,302 | 4,302 | +372 |
| `dtn` | 3,066 | 3,414 | 3,414 | +348 |
| `satellite` | 3,069 | 3,393 | 3,393 | +324 |
| `backup` | 1,038 | 1,358 | 1,358 | +320 |
| `api` | 3,783 | 4,072 | 4,070 | +287 |
| all others | 26,932 | 27,691 | 27,715 | +783 |
| in all | 72,173 | 78,875 | 78,806 | +6,633 |

A file of 68 lines moved from `runtime` to `processes`. Of the growth, 3,385 lines are code, 1,248 are blank, 1,107 are imports and 893 are docstrings or comments.
There are 80 more files, so splitting modules and naming types has a price in lines that is no logic.

## What was searched, and what went

| search | found | deleted |
|---|---|---|
| names that nothing in `src/` reads, by name and then by mypy's types | six methods and properties; unread fields are mostly parts of a format, or are unpacked | five of them; `Ledger.describe` stays, since six files of tests read reservations through it |
| repeated runs of six lines | 99 pairs, of which 89 only share a shape | none: the ten others are short, or are the audit's own copy |
| functions with similar tokens, and reading | a run's time and memory, a leaky bucket, a plot's SVG, the opening of a stream | the second copy of each |
| wrappers and plumbing | a study's module that copied a summary's fields, and a callback for what `FleetState` already says | both |
| policy keys that nothing reads, and switches that lost | none | |

Twelve simulations logged the same bytes before and after. About half of `src/` was read. `audit`, `backup`, `contacts`, `imaging`, `planning`, `resources`, `api/stapi`,
`ground/estimation` and the radio were only scanned, so the next search should read those first.

The wrong guess was that the new designs had left the old ones behind. None was found. A scan by name also misses every dead method whose name is used elsewhere,
which was four of the six.

## The large candidates, and why they stay

| candidate | lines | why it stays |
|---|---|---|
| `audit` | 4,220 | It repeats the nodes' rules on purpose. |
| `studies` | 2,073 | It is a documented feature. Its Student's t is its own because Numba would load SciPy into every node. |
| `runtime/migrations` | 653 | It can go, with the guards for folders that name no cluster and segments without a digest, once formats 1 and 2 need no longer open. |
| `ground/stream` | 518 | It only passes calls within one process today, but shards need it. |
| the cases and sentences in `model/refusals.py` | 375 | Each is a message to a user. |
| a station without `[ground]`, beside `ComputingStation` | not counted | One pushes a product's pieces and the other routes them by custody. To merge them changes what is sent and when, so equal logs could not prove it, and it needs the swarm and a measured day. |
| the fault injectors and disks of the simulator, beside the real ones | not counted | They share an interface and almost no logic. |
| `admission.starts_s` | a few | It is the one policy switch that is off, and it is for studies of recovery. |

So 4,000 lines can come only from giving up a feature or a format, or from a change of behaviour such as one kind of station.
