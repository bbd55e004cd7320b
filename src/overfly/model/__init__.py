"""The types that all packages share: the fleet, jobs, plans, messages, and a node's interfaces to its host."""
