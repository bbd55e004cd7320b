"""The one ordered stream between the sequencer and a shard, and all that travels on it. They share nothing else."""
