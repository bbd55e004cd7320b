"""Serves the health checks, the metrics and the report on latency."""
