"""What clients and the API exchange: callers, batches, lists, links and backups."""
