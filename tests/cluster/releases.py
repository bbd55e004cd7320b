"""Earlier releases, taken from the repository's history."""

import fcntl
import os
import subprocess
import sys
import tempfile
from pathlib import Path

EARLIER_COMMITS = ("950011a7", "b34e4619")
"""The releases of format 3, which both call themselves 0.2.0. They need no library that this release lacks."""
_ROOT = Path(__file__).parents[2]


def earlier_source(commit: str) -> Path | None:
    """Return the folder to put on `PYTHONPATH` for that release, or None if the history lacks it.

    It is kept under `build/`, so that its kernels are compiled only once.
    """
    folder = _ROOT / "build" / "releases" / commit
    folder.parent.mkdir(parents=True, exist_ok=True)
    with (folder.parent / "lock").open("w") as lock, tempfile.TemporaryDirectory(dir=folder.parent) as draft:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            try:
                command = ["git", "-C", _ROOT, "archive", commit, "src"]
                archive = subprocess.run(command, capture_output=True, check=True).stdout
            except (FileNotFoundError, subprocess.CalledProcessError):
                return None
            subprocess.run(["tar", "-x", "-C", draft], input=archive, check=True)
            Path(draft, "src").rename(folder)
        compile_kernels = [sys.executable, "-m", "overfly.runtime.host.kernels"]
        subprocess.run(compile_kernels, env=os.environ | {"PYTHONPATH": str(folder)}, check=True)
    return folder
