"""Has plans made, and commits them to the ledger."""
