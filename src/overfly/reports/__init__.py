"""What happened and why, for people to read: one job's account, and a report on whole runs."""
