"""A program needs no module but `overfly.client` to catch the errors that the reference names."""

import re
from pathlib import Path

import overfly.client

REFERENCE = Path(__file__).parents[2] / "docs" / "reference.md"


def test_the_client_exports_the_error_of_each_exit_code() -> None:
    named = re.findall(r"(?m)^\| \d \|.*\| `(\w+)` \|$", REFERENCE.read_text())
    assert named and all(issubclass(getattr(overfly.client, name), Exception) for name in named)
