"""A whole fleet on this machine: `overfly run` and `overfly up`."""
