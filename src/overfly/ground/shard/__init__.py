"""A shard: the part of a leader that takes its jobs' submissions and runs their controllers."""
