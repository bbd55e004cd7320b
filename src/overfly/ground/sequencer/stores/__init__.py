"""Keeps the bookings of the satellites' stores true."""
