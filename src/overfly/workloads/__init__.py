"""What a run is given: workloads and faults, which are read from files or made from a seed."""
