"""Stage 2: which satellites could capture the tiles, and which should merge them. Nothing stays reserved."""
