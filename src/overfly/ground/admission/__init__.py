"""Admits or refuses each new job: checks its analyst's limits, has it planned, and writes it to the records."""
