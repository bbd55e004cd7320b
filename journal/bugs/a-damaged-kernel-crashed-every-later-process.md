# A damaged kernel crashed every later process

**Mechanism.** Hosts and input files. **Harm.** Security hole, crash or hang.

**Found by** independent testing against public reports and files (model-run).

**How it showed.** After 512 bytes of a file in the kernels' cache were zeroed, each process that called that kernel ended with SIGSEGV.

**Cause.** Numba neither syncs its files nor gives them a checksum, and only a file that failed to unpickle was compiled again.

**Fix.** Each file has a seal, which is an empty file named by its SHA-256. An entry with a file that lacks its seal is emptied and compiled again. If it cannot be emptied, it is not used.

**Test.** `test_a_damaged_block_of_machine_code_is_never_run` and the test after it in `tests/compiling/test_compiling.py`.

**Cost.** Every kernel is compiled once more after the upgrade, and a process hashes the files that it loads.
