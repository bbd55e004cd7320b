"""Keeps a shard running for every key, and passes on what goes to and from the shards."""
