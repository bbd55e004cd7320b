"""The simulated driver, which runs the nodes' own code on virtual time and from a seed."""
