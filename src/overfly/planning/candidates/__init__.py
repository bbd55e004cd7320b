"""Estimates which satellites could capture and process a job's tiles, and which should merge them.

This leaves no reservations behind.
"""
