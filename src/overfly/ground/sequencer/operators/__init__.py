"""Answers the calls of operators."""
