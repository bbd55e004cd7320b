"""Earlier releases, taken from the repository's history."""

from pathlib import Path

from tests.commits import checkout

EARLIER_COMMITS = ("950011a7", "b34e4619", "a3a915ed", "08fb9c93")
"""The two releases of format 3, which both call themselves 0.2.0, and releases 0.3.0 and 0.4.0."""


def earlier_source(commit: str) -> Path | None:
    """Return the folder to put on `PYTHONPATH` for that release, or None if the history lacks it."""
    return (folder := checkout(commit)) and folder / "src"
