"""The release before this one, taken from the repository's history."""

import fcntl
import subprocess
import tempfile
from pathlib import Path

EARLIER_COMMIT = "f81caf14892fe51704089c402fa542fe8bae7010"
"""Release 0.2.0. It needs no library that this release lacks."""
_ROOT = Path(__file__).parents[2]


def earlier_source() -> Path | None:
    """Return the folder to put on `PYTHONPATH` for the release before, or None if the history lacks it.

    It is kept under `build/`, so that its kernels are compiled only once.
    """
    folder = _ROOT / "build" / "releases" / EARLIER_COMMIT
    folder.parent.mkdir(parents=True, exist_ok=True)
    with (folder.parent / "lock").open("w") as lock, tempfile.TemporaryDirectory(dir=folder.parent) as draft:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            try:
                command = ["git", "-C", _ROOT, "archive", EARLIER_COMMIT, "src"]
                archive = subprocess.run(command, capture_output=True, check=True).stdout
            except (FileNotFoundError, subprocess.CalledProcessError):
                return None
            subprocess.run(["tar", "-x", "-C", draft], input=archive, check=True)
            Path(draft, "src").rename(folder)
    return folder
