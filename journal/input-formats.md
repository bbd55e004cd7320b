# One way to check input

Fleet files, jobs, faults and the other inputs were checked by a home-made class, `Fields`, although the results were
msgspec types. So each key of the fleet file was written twice: in its type, and in the function that read it.

Now each format is a msgspec type whose fields carry their limits, and `model/fields.py` only words the errors.
pydantic stays where the interfaces of STAPI and FastAPI demand it. An area is GeoJSON, which Shapely reads.

msgspec's own message does not quote the value, gives only the limit that was broken, and writes `[...]` for the name
of an operation. So it is not parsed. When a table is rejected, its fields are converted one by one to find the first
that fails, and the message is made from that field's type.

We expected the code to shrink a good deal, and it did not: from 956 lines to 930, without docstrings and blank lines.
The fleet file's reader went from 222 to 166, but a job's fields took one line each before and still do.

The old and the new readers were compared in two processes. In 64,630 cases, every field of each format was replaced in
turn by awkward values (nulls, booleans, NaN, huge integers, lone surrogates, both sides of the limits), and Hypothesis
drew up to three changes at once. That found one fault in the new code: msgspec cannot look up a key that has a lone
surrogate, even to ignore it. One difference remains: a workload line whose whole `job` is `-0.0` yields `0.0`, an
invalid job either way.

## Fuzzing the text

That comparison changed decoded values, so it missed what goes wrong in decoding. JSON that nests a little less than Python's recursion
limit is parsed, and then overflows the stack where it is copied or printed. A hexadecimal TOML number escapes Python's limit on
digits until it is printed. Each reader caught a different part of this, so `model/decoding.py` now decodes for all of them. It cuts
over-deep JSON short and does not reject it, because one invalid job must not make a workload unreadable. That raised the time to read
the reference day from 0.8 to 1.2 s. `tests/cli/test_bad_input.py` fuzzes the readers.

We also simulated one job with each number of the fleet file set in turn to five values from 1e-300 to 1e300. All that went wrong was
an overflow from a tiny `mb_per_s`, and more pieces than the planner could hold, from a tiny `piece_mb`, `byte_scale` or `down_mbps`. A floor
alone does not cure that, since the count also depends on the job, so the planner refuses a job of over 200,000 pieces. The same
sweep of `[policy]` found two intervals that could be 0: one was divided by, and with the other the run did not end.

## What ties a folder to a fleet

A data folder held a hash of the whole loaded fleet, with the code's defaults, so any new setting locked it. Nothing tied a host to
its cluster's fleet. `runtime/same_world.py` now describes the world key by key, so an error can say what differs. Hashing the file's
text would have locked a folder for a comment, and missed a changed default of `piece_mb`, on which the contact plan depends.

Hosts need no new handshake. Only bundles that were issued together can talk to each other, so it is enough that each host checks its
own files against what was issued. A bundle from 0.1.0 has no such description, and is not checked until `overfly cluster update`.
A data folder from 0.1.0 is compared with its own copy of the fleet file, once.
