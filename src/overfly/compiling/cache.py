"""The cache of machine code: a folder for each kernel and signature, named by the digest of both.

Nothing in a folder is ever out of date, so all of a user's installations share the cache. Numba writes each file under
another name and then renames it, so a process that is killed leaves nothing that another could load.

Numba neither syncs its files nor gives them a checksum, and damaged machine code crashes whoever runs it, or changes
answers. So each file has a *seal* beside it: an empty file that is named by its SHA-256. No file is loaded without.
"""

import fcntl
import hashlib
import os
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from pathlib import Path
from typing import Any, ClassVar, Self

import numba

from overfly.processes.cache import cache_folder

_PATIENCE_WALL_S = 120
"""How long a process waits for another to compile a kernel, before it does so too. The other may be paused."""
_KEPT_UNUSED_WALL_S = 30 * 86400
_OWN_FOLDER = re.compile(r".+-[0-9a-f]{32}")
_OWN_FILES = "*.nb[ic]", "*.nb[ic].tmp.*", "*.seal"


@cache
def root() -> Path | None:
    """Return the folder of the cache, or None if there is no place that this user may write."""
    places = [Path(named).absolute() / "kernels" for named in [os.environ.get("NUMBA_CACHE_DIR")] if named]
    with suppress(RuntimeError):  # The user has no home.
        places.append(cache_folder() / "kernels")
    for place in (*places, Path(__file__).parent / "__pycache__" / "kernels"):
        with suppress(OSError):
            place.mkdir(0o700, parents=True, exist_ok=True)
            if os.access(place, os.W_OK):
                return place
    return None


def drop_unused() -> None:
    """Delete the machine code that nothing has loaded for a month, such as that of earlier releases.

    The user may have named a folder that has other things too. Those stay.
    """
    for folder in place.iterdir() if (place := root()) else ():
        with suppress(OSError):
            is_own = _OWN_FOLDER.fullmatch(folder.name) and not folder.is_symlink()
            if is_own and folder.stat().st_mtime < time.time() - _KEPT_UNUSED_WALL_S:
                Entry(folder).empty()
                folder.rmdir()


class Entry:
    """The folder of one kernel and signature. It is also what numba calls a cache locator."""

    _attaching: ClassVar[Any] = None

    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def filled_bytes(self) -> int:
        """Return the size of the machine code, or 0 unless every file matches its seal."""
        try:
            is_sound = all(seal.exists() for seal in self._seals())
            return sum(path.stat().st_size for path in self._folder.glob("*.nbc")) if is_sound else 0
        except OSError:
            return 0

    def seal(self) -> None:
        """Vouch for the files, which numba has just written."""
        with suppress(OSError):
            for seal in self._seals():
                seal.touch()

    def _seals(self) -> Iterator[Path]:
        for path in self._folder.glob("*.nb[ic]"):
            yield self._folder / f"{hashlib.sha256(path.read_bytes()).hexdigest()}.seal"

    def empty(self) -> None:
        for path in [path for pattern in _OWN_FILES for path in self._folder.glob(pattern)]:
            path.unlink(missing_ok=True)

    @contextmanager
    def turn(self) -> Iterator[None]:
        """Wait while another process compiles this entry. That only saves work: two may safely fill it at once."""
        self.ensure_cache_path()
        os.utime(self._folder)
        lock = os.open(self._folder, os.O_RDONLY)
        try:
            give_up = time.monotonic() + _PATIENCE_WALL_S
            while not self.filled_bytes() and _is_held(lock) and time.monotonic() < give_up:
                time.sleep(0.02)
            yield
        finally:
            os.close(lock)

    def attach(self, dispatcher: Any) -> None:
        """Have a dispatcher load from this folder and save to it. Other users of numba keep their own locators."""
        others = numba.config.CACHE_LOCATOR_CLASSES
        numba.config.CACHE_LOCATOR_CLASSES, Entry._attaching = f"{__name__}.Entry", self
        try:
            dispatcher.enable_caching()
        finally:
            numba.config.CACHE_LOCATOR_CLASSES = others

    @classmethod
    def from_function(cls, function: object, source: str) -> Self:
        entry: Self = cls._attaching
        return entry

    def ensure_cache_path(self) -> None:
        self._folder.mkdir(parents=True, exist_ok=True)

    def get_cache_path(self) -> str:
        return str(self._folder)

    def get_source_stamp(self) -> str:
        return self._folder.name

    def get_disambiguator(self) -> str:
        return "0"


def _is_held(lock: int) -> bool:
    """Take a lock, unless another process holds it."""
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:  # Some file systems have no locks.
        return isinstance(error, BlockingIOError)
    return False
