"""What ground control can tell of the fleet and of each job, from telemetry that is minutes old."""
