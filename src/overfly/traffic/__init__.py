"""The inputs and outputs of a run: workloads, faults, the clients that submit the jobs, and the run's record."""
