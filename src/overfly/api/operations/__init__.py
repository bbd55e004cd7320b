"""Serves the calls of operators."""
