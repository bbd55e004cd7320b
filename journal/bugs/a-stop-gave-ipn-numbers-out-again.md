# A stop gave `ipn:` numbers out again

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the fleet's versions (model-run), by reading.

**How it showed.** After a stop whose file lacked a retired station, the next station had its number.

**Cause.** A node's number is its place in the fleet file.

**Fix.** `overfly cluster update` takes a file only if it keeps every number that has been given out, or has a `first_ipn` above them all. Its refusal names that number.

Numbers in the job records would need no edit. But an empty satellite and `overfly contacts` have only the fleet file, and would disagree with ground control.

**It came back** in independent testing of that fix (model-run). The command knew joined nodes only from the present cluster files, so it forgot one whose host
had been dropped. It also forgot all numbers at a stop without `first_ipn`, and a restore checked nothing. What has been given out is now one value, `Numbering`.
The operator's bundle keeps it, and so does each backup.

**Tests.** The first four in `tests/runtime/test_stops_of_a_cluster.py`, and the first two in `tests/backup/test_what_was_given_out.py`.

**Cost.** Such a stop numbers all nodes afresh. A restore may have to be run again with a higher `first_ipn`.

**Still open.** A fleet without `first_ipn` is addressed by name, and is not checked, so its exported plans may use a number again. Refusing its stops would
force another form of address on it. Nor does a restore know the numbers in a backup of an earlier release, or of a node that joined after the backup.
`tests/known_issues/test_given_out.py` has the bug's first test, which is of such a fleet.

**A mistake in the fix.** A backup listed the nodes with the satellites first, and not by their numbers. After a satellite had joined, a restore on the current file was therefore
accepted, and shifted every station's number. Independent testing of the fix (model-run) found it. See `test_a_satellite_that_has_joined_comes_last_in_a_snapshot_s_numbering`.
