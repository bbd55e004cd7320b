"""One machine's share of a fleet: starting, watching and striking its nodes."""
