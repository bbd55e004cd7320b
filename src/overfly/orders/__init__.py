"""Turns an analyst's order into a job, by tiling its area and applying a recipe, and describes products in STAC."""
