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
