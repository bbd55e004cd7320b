"""Job records: their layout in the replicated store, the archive of ended jobs, and how to find a job in either."""
