"""Reports for people to read: the explanation of one job, and an HTML report on whole runs."""
