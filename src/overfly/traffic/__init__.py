"""The inputs and outputs of a run: workloads, faults, the clients that play them, and the record."""
