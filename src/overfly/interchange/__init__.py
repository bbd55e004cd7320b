"""Reads and writes contact plans in the formats of other tools: ION's ionrc, HDTN's JSON, and CSV."""
