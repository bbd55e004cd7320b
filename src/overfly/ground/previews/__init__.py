"""Previews on the ground: which sites keep them, how many, and for how long."""
