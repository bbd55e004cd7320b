# Commands wrote over the user's files

**Mechanism.** Hosts and input files. **Harm.** Lost data.

**How it showed** (L16). `overfly demo --out out` deleted the tutorial's downloads in `out/products` and replaced `fleet.toml`.
`overfly up --data DIR` replaced a `fleet.toml` there. Reading every place that writes or deletes showed more: `up` deleted a
cluster's `endpoints.json`, `study` replaced `summary.csv`, `report` replaced any `report.html`, a download and `--products`
replaced a scene that was named after the key, and `run` took any folder with `workload.jsonl.gz` and `events/` for a record.

`cluster update` deleted a host's data folder if that lay within its bundle, and now refuses. It also deleted every other file under
`hosts/`, and now deletes only those that it issued. `host` wrote into a `record` or `disks` folder of the user's, where it empties large
logs, and now refuses.

**Found by.** The review at `3e71279`.

**Cause.** Each command chose names inside a folder, and took whatever lay under them for its own.

**Fix.** A file that the user names as an output is replaced, as by any tool. Where Overfly chooses the name, it must know that
the file is its own (`model/own_files.py`): by a mark in the folder, or a sign in the file. A second demo deletes only the
products of the first one's workload, and refuses a fleet file that has been edited. `up` never again copies over a fleet file
that it was started from. A record must also have its history.

**Test.** `tests/cli/test_own_files.py`, and the tests of an update and of a foreign folder in `tests/runtime/cluster/test_cluster.py`.

**Cost.** A folder of an earlier demo has no mark, so it is refused once, and must be deleted or left for another. Data folders,
records and studies go on as they are. Three small marker files are new.
