"""The fleet: its nodes and hardware, its files, and its versions."""
