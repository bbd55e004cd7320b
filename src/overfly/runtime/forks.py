"""Child processes that cannot outlive their parent, even if it is killed or they are stopped. Linux only."""

import contextlib
import ctypes
import os
import signal
import sys
import traceback
from collections.abc import Callable
from pathlib import Path

from msgspec import Struct

ALMANAC = "_almanac"
"""The one child of the fork server that is not a node."""

_FAVOURED_NICENESS = -10
_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_libc = ctypes.CDLL(None)


class Born(Struct, frozen=True):
    name: str
    pid: int


class Gone(Struct, frozen=True):
    name: str
    code: int


def signal_group(leader: int, number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader, number)


def die_with(parent: int) -> None:
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != parent:
        os._exit(1)


def adopt_orphans() -> None:
    """Grandchildren whose parent dies become this process's children, for it to wait for."""
    _libc.prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def go_first() -> None:
    """Be given a processor ahead of others, with all later children, if this process is allowed to ask."""
    with contextlib.suppress(OSError):
        os.nice(_FAVOURED_NICENESS)
        # Where Linux shares processors out by session, only the session's niceness counts.
        Path("/proc/self/autogroup").write_text(str(_FAVOURED_NICENESS))


def fork(title: str, main: Callable[[], None]) -> int:
    """Run `main` in a child that shows in `top` under this title, and give its process id."""
    parent = os.getpid()
    if pid := os.fork():
        return pid
    code = 1
    try:
        die_with(parent)
        _libc.prctl(_PR_SET_NAME, title.encode(), 0, 0, 0)
        main()
        code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(code)
