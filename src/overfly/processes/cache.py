"""The folder in which all of a user's processes keep what is slow to unpack, and can be unpacked again."""

import os
from pathlib import Path


def cache_folder() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache").absolute() / "overfly"
