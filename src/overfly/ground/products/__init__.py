"""Products on the ground, from the stations that receive them to the two sites that keep each for good."""
