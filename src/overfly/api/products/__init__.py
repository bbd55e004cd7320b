"""Serves products, their links and their expiry."""
