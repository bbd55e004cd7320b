"""Job records: their layout in the replicated store, the archive of ended jobs, and the ways to find one."""
