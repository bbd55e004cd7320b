"""The simulator, which runs the real node logic on virtual time, reproducibly from a seed."""
