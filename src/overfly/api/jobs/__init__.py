"""Serves the calls on jobs: one at a time, in batches, as lists and as a stream of changes."""
