"""Gives every step and transfer a resource and a time, by reservations that can still be undone."""
