"""Tells which release of Overfly this process runs."""

from functools import cache
from importlib.metadata import version


@cache
def release() -> str:
    """Read it early, since a later release may be installed while this one still runs."""
    return version("overfly")
