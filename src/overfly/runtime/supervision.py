"""The messages between a supervisor and its fork server, and helpers to signal and prioritise nodes. Linux only."""

import contextlib
import os
import signal
from pathlib import Path

from overfly.aio.rpc import Message

CONTACT_CACHE = "_contact_cache"
"""The name of the process that maintains the contact-plan cache.

It is the fork server's only child that is not a node.
"""

_FAVOURED_NICENESS = -10


class Start(Message, frozen=True):
    """Asks the fork server to start these processes. `founding` is true only on the very first start of a fleet."""

    names: tuple[str, ...]
    founding: bool


class Started(Message, frozen=True):
    name: str
    pid: int


class Exited(Message, frozen=True):
    name: str
    code: int


class Compiling(Message, frozen=True):
    """Tells the operator how far the fork server has come with compiling the kernels."""

    progress: str


def signal_group(leader: int, number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader, number)


def raise_priority() -> None:
    """Raise the scheduling priority of this process and its later children, if the system allows it."""
    with contextlib.suppress(OSError):
        os.nice(_FAVOURED_NICENESS)
        # With Linux's autogroup scheduling, only the session's niceness counts.
        Path("/proc/self/autogroup").write_text(str(_FAVOURED_NICENESS))
