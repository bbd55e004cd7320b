# A file of orbits of under 4 MB was refused

**Mechanism.** Changes of the fleet. **Harm.** Wrong answer.

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A file of OMMs of 3.7 MB, with every value in quotes, was refused as too large.

**Cause.** The limit was on the request, in which each quote and line break of the file takes two bytes.

**Fix.** The limit is on the file's own bytes, and the request has room for twice that.

**Tests.** `test_the_limit_on_a_file_counts_its_own_bytes`.

**Cost.** An operator's request may take 9 MiB.
