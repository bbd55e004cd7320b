"""What only the leading site does: admit jobs, follow each to its end, and repair what a failure touches."""
