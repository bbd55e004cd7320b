"""Starts a whole fleet on this machine, for `overfly run` and `overfly up`."""
