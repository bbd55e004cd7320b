"""Where the satellites are, and when they can see a target or a station."""
