"""Admits or refuses each new job: gives it a turn, checks its analyst's limits, and has it planned."""
