"""Forks child processes that end with their parent, even if it is killed or they are paused. Linux only."""

import ctypes
import os
import signal
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress

_PR_SET_PDEATHSIG = 1
_PR_SET_NAME = 15
_PR_SET_CHILD_SUBREAPER = 36
_libc = ctypes.CDLL(None)


def die_with(parent: int) -> None:
    """Have the kernel kill this process when its parent ends. Exit now if the process `parent` is already gone."""
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0)
    if os.getppid() != parent:
        os._exit(1)


def adopt_orphans() -> None:
    """Become the parent of any descendant whose own parent dies, so that this process can wait for it."""
    _libc.prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)


def outlive_parent() -> None:
    """Undo `die_with`, for a child that detects its parent's exit by itself and must then clean up."""
    _libc.prctl(_PR_SET_PDEATHSIG, 0, 0, 0, 0)


def give_back_free_memory() -> None:
    """Have the C library return what has been freed to the system. Every child would otherwise begin with it."""
    if trim := getattr(_libc, "malloc_trim", None):
        trim(0)


def how_it_ended(code: int) -> str:
    """Describe a child's exit code, in which a negative number stands for a signal, as the end of a sentence."""
    if code >= 0:
        return f"ended with code {code}"
    names = {known.value: known.name for known in signal.Signals}
    return f"was killed by {names.get(-code, 'a real-time signal')} (signal {-code})"


def say(line: str) -> None:
    """Write a line to this process's log, unless that fails, as on a full disk."""
    with suppress(OSError):
        print(line, file=sys.stderr, flush=True)


def set_title(title: str) -> None:
    """Set the name under which `top` shows this process."""
    _libc.prctl(_PR_SET_NAME, title.encode(), 0, 0, 0)


def fork(title: str, main: Callable[[], None]) -> int:
    """Run `main` in a child process that `top` shows under this title. Return the child's process id."""
    parent = os.getpid()
    if pid := os.fork():
        return pid
    code = 1
    try:
        die_with(parent)
        set_title(title)
        main()
        code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(code)
