"""Credentials for tests in which nodes call each other."""

import tempfile
from functools import cache
from pathlib import Path

from overfly.runtime.layout import LOOPBACK
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.trust import issue_credentials
from tests.fleets import small


@cache
def _issued() -> "tempfile.TemporaryDirectory[str]":
    folder, fleet = tempfile.TemporaryDirectory(), small()
    issue_credentials(fleet, dict.fromkeys(fleet.names, LOOPBACK), Path(folder.name), b"secret")
    return folder


def identity_of(node: str) -> Identity:
    """A node of the small fleet. What it turns away is printed."""
    return Identity(Path(_issued().name), node, Rejections(print))
