"""Reads users' text, fields and times, and keeps commands off their files."""
