# A stalled download spoiled a product that another had verified

**Mechanism.** Retries and the API. **Harm.** Lost data.

**How it showed.** A resumed download stalled, and the same command was run again and succeeded. The first went on, and appended 49 MB to the finished GeoTIFF.

**Found by.** A tester of the clients' tools, on real processes.

**Cause.** Every download of a product into a folder used one partial file.

**Fix.** A download locks its partial file until that has its final name. Another takes a file of its own.

**Test.** `test_a_download_that_has_stalled_spoils_no_other_of_the_same_product`.

**Cost.** The second download starts from nothing, and is not resumed. A file system without locks is as before. The Python client needs `fcntl`.
