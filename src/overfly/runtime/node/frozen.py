"""Tells a process that has been stopped from one that is only slow. Linux only."""

import asyncio
import os

from overfly.model.timeouts import BEAT_WALL_S

_STAT_BYTES = 4096
_SAMPLES = 8
"""Samples are counted, and not seconds, so that a pause of the watcher itself is held against nobody."""


async def until_frozen(pid: int) -> None:
    """Return once the process has stood stopped for about two seconds, without running at all in between."""
    last, samples = None, 0
    while samples < _SAMPLES:
        await asyncio.sleep(BEAT_WALL_S)
        ticks = _stopped_at_ticks(pid)
        last, samples = ticks, samples + 1 if ticks is not None and ticks == last else 0


def is_stopped(pid: int) -> bool:
    """Return whether a signal has stopped the process."""
    return _state_and_ticks(pid)[0] == b"T"


def used_ticks(pid: int) -> int | None:
    """Return the processor time that the process has used, or None if it has ended."""
    return _state_and_ticks(pid)[1]


def _stopped_at_ticks(pid: int) -> int | None:
    """Return the processor time that the process has used if it is stopped, and otherwise None."""
    state, ticks = _state_and_ticks(pid)
    return ticks if state in (b"T", b"t") else None


def _state_and_ticks(pid: int) -> tuple[bytes, int | None]:
    """A site asks this for each of its planners at every heartbeat, and a file object would double the cost."""
    try:
        descriptor = os.open(f"/proc/{pid}/stat", os.O_RDONLY)
        try:
            state, *fields = os.read(descriptor, _STAT_BYTES).rpartition(b")")[2].split(maxsplit=13)
        finally:
            os.close(descriptor)
    except (OSError, ValueError):
        return b"", None
    return state, int(fields[10]) + int(fields[11])
