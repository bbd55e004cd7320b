"""Planner stage 2: estimates which satellites could capture a job's tiles, and which should merge them.

This stage leaves no reservations behind.
"""
