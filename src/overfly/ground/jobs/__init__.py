"""Follows each admitted job to its end, and plans it again when a failure touches it."""
