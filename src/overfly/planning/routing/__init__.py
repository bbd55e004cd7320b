"""Routes job data across the contact graph, using only unreserved link time and storage."""
