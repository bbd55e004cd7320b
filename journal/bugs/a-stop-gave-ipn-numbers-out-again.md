# A stop gave `ipn:` numbers out again

**Found by** independent testing of the fleet's versions (model-run), by reading.

**How it showed.** After a stop whose file lacked a retired station, the next station had its number.

**Cause.** A node's number is its place in the fleet file.

**Fix.** `overfly cluster update` takes a file only if it keeps every number that has been given out, or has a `first_ipn` above them all. Its refusal names that number.

Numbers in the job records would need no edit. But an empty satellite and `overfly contacts` have only the fleet file, and would disagree with ground control.
The expected failure had asked ground control for numbers that differ from the file's, so it was replaced by tests of the command.

**Tests.** The first two in `tests/runtime/test_stops_of_a_cluster.py`.

**Cost.** Such a stop numbers all nodes afresh. A fleet without `first_ipn` is addressed by name, and is not checked. Nor is a new fleet, such as one restored with `--fleet` or into new bundles.
