"""Commits new versions of the fleet, and brings them to every node."""
