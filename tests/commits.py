"""Other commits of this repository, unpacked and ready to run. They must need no library that this one lacks."""

import fcntl
import os
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).parents[1]
_PARTS = ("src", "tests", "examples")


def checkout(commit: str) -> Path | None:
    """Return a folder with the commit's source, tests and examples, or None if the history lacks that commit.

    The folder is kept under `build/`, so that its kernels are compiled only once.
    """
    try:
        name = _git("rev-parse", "--verify", "--end-of-options", f"{commit}^{{commit}}").decode().strip()
    except (FileNotFoundError, subprocess.CalledProcessError):
        return None
    folder = ROOT / "build" / "commits" / name
    folder.parent.mkdir(parents=True, exist_ok=True)
    with folder.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not folder.exists():
            draft = tempfile.mkdtemp(dir=folder.parent)
            subprocess.run(["tar", "-x", "-C", draft], input=_git("archive", name, *_PARTS), check=True)
            Path(draft).rename(folder)
        run_module(folder, "overfly.runtime.host.kernels").check_returncode()
    return folder


def run_module(tree: Path, module: str, *words: object) -> subprocess.CompletedProcess[str]:
    """Run a module with the source and the tests of `tree`, and keep what it prints."""
    command = [sys.executable, "-m", module, *map(str, words)]
    environment = os.environ | {"PYTHONPATH": str(tree / "src")}
    return subprocess.run(command, cwd=tree, env=environment, capture_output=True, text=True)


def _git(*words: str) -> bytes:
    return subprocess.run(["git", "-C", ROOT, *words], capture_output=True, check=True).stdout
