"""Stage 1: what is to be planned, and against what."""
