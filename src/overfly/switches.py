"""Switches for the designs on trial in journal/the-tail-under-churn.md."""

FRAGILE = 0.0
LAG = 300
POLISH = 0
DIAMOND = False
