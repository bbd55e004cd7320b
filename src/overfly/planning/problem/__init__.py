"""Planner stage 1: works out which steps must be scheduled, and the constraints and prices that apply to them."""
