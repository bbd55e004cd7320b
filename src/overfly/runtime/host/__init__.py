"""One host's share of a fleet: starts its nodes, supervises them, and injects their faults."""
