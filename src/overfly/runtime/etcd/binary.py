"""Finds an etcd to run: the OVERFLY_ETCD setting, then PATH, then the distribution's package.

The package is unpacked into the user's cache, which needs no root and starts no service.
"""

import fcntl
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from overfly.model.errors import OverflyError
from overfly.processes.cache import cache_folder

PACKAGE = "etcd-server"
TESTED = {(3, 4): 23, (3, 5): 16}
"""For each etcd release series whose log format `wal.py` is tested with, the earliest patch release accepted."""
ADVICE = (
    "Install etcd 3.4 (3.4.23 or later) or 3.5 (3.5.16 or later) "
    f"(Debian, Ubuntu: `sudo apt-get install {PACKAGE}`; elsewhere: "
    "https://etcd.io/docs/latest/install/), and put it on PATH or set OVERFLY_ETCD to the program's path."
)


def find_etcd() -> Path:
    """Return the path of an etcd that Overfly is tested with. Raises `OverflyError`, with advice, if there is none."""
    if setting := os.environ.get("OVERFLY_ETCD"):
        chosen = Path(shutil.which(setting) or setting).absolute()
        if flaw := _flaw(chosen):
            raise OverflyError(f"OVERFLY_ETCD is {setting}, which {flaw}. {ADVICE}")
        return chosen
    on_path = shutil.which("etcd")
    if on_path and not _flaw(Path(on_path)):
        return Path(on_path).absolute()
    try:
        return _cached(cache_folder())
    except (OSError, subprocess.TimeoutExpired, OverflyError) as error:
        found = f"{on_path} {_flaw(Path(on_path))}" if on_path else "etcd is not on PATH"
        raise OverflyError(f"{found}, and unpacking {PACKAGE} failed: {error}. {ADVICE}") from error


def _flaw(binary: Path) -> str | None:
    """Return why a program cannot be used as etcd, or None if it can."""
    try:
        said = subprocess.run([binary, "--version"], capture_output=True, text=True, timeout=60).stdout
    except (OSError, subprocess.TimeoutExpired) as error:
        return f"cannot be run ({error})"
    match = re.search(r"etcd Version: ((\d+)\.(\d+)\.(\d+))", said)
    if match is None:
        return "is not etcd"
    version = tuple(int(part) for part in match.groups()[1:])
    if version < (3, 4, 0):
        return f"is version {match[1]}, too old to have learners"
    if (3, 5, 0) <= version <= (3, 5, 2):
        return f"is version {match[1]}, known to lose writes when killed"
    if version[:2] not in TESTED or version[2] < TESTED[version[0], version[1]]:
        return f"is version {match[1]}, which Overfly is not tested with: it reads etcd's log files"
    return None


def _cached(cache: Path) -> Path:
    binary = cache / "etcd"
    cache.mkdir(parents=True, exist_ok=True)
    with (cache / "etcd.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if _flaw(binary):
            with tempfile.TemporaryDirectory(dir=cache) as scratch:
                unpacked = _unpack(Path(scratch))
                if flaw := _flaw(unpacked):
                    raise OverflyError(f"its etcd {flaw}")
                unpacked.replace(binary)
    return binary


def _unpack(scratch: Path) -> Path:
    try:
        _run(scratch, "apt-get", "download", PACKAGE)
    except OverflyError:
        # The system's package lists are missing or stale, and only root may refresh those. Download private lists.
        (scratch / "lists/partial").mkdir(parents=True)
        own = ("-o", f"Dir::State::Lists={scratch / 'lists'}", "-o", f"Dir::Cache={scratch}")
        _run(scratch, "apt-get", *own, "update")
        _run(scratch, "apt-get", *own, "download", PACKAGE)
    for package in scratch.glob("*.deb"):
        _run(scratch, "dpkg", "-x", package.name, "root")
    return scratch / "root/usr/bin/etcd"


def _run(folder: Path, *command: str) -> None:
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=300)
    if done.returncode != 0:
        last_line = done.stderr.strip().rpartition("\n")[2]
        raise OverflyError(f"{command[0]} said {last_line!r}")
