"""A type for each event that a node logs. The manual's page of events is generated from them.

`audit/events.py` reads the log with types of its own, so that the check does not trust these.
"""
