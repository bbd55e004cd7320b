"""The fork server's messages about its children, and their signals and priority. Linux only."""

import contextlib
import os
import signal
from pathlib import Path

from overfly.aio.rpc import Message

CONTACT_CACHE = "_contact_cache"
"""The one child of the fork server that is not a node."""

_FAVOURED_NICENESS = -10


class Start(Message, frozen=True):
    """Asks the fork server for a child. `founding` is true only on the very first start of a fleet."""

    name: str
    founding: bool


class Started(Message, frozen=True):
    name: str
    pid: int


class Exited(Message, frozen=True):
    name: str
    code: int


def signal_group(leader: int, number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(leader, number)


def raise_priority() -> None:
    """Be given a processor ahead of others, with all later children, if this process is allowed to ask."""
    with contextlib.suppress(OSError):
        os.nice(_FAVOURED_NICENESS)
        # Where Linux shares processors out by session, only the session's niceness counts.
        Path("/proc/self/autogroup").write_text(str(_FAVOURED_NICENESS))
