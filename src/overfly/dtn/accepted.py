"""Remembers the control bundles that a reader has accepted, until they are too old to be accepted anyway.

A disk that is empty or has been salvaged tells nothing of the time before. Any bundle that was sent by then may have
been accepted, and only there are two hosts' clocks compared.
"""

import heapq
import math

from overfly.model.ports import DAMAGE, Disk

_BUCKET, _SINCE = "accepted", "accepted-since"


def _whole_since_s(disk: Disk, now_s: float) -> float:
    """Return since when the disk has every accepted bundle. If that is only from now on, note it there."""
    if (noted := disk.label(_SINCE, _SINCE)) is not None and disk.label(DAMAGE, DAMAGE) is None:
        return float(noted)
    disk.put(_SINCE, _SINCE, str(now_s).encode(), b"")
    disk.sync()
    return now_s


class AcceptedBundles:
    def __init__(self, disk: Disk | None, now_s: float) -> None:
        """With a `disk`, the memory outlasts a restart."""
        self._disk, self._since_s = disk, _whole_since_s(disk, now_s) if disk else -math.inf
        self._by_age = sorted((float(sent), tag) for tag, sent in disk.labels(_BUCKET)) if disk else []
        self._tags = {tag for _, tag in self._by_age}

    def note_time(self, now_s: float) -> None:
        """Allow for a clock that was ahead when the memory began, and has been put right."""
        self._since_s = min(self._since_s, now_s)

    def may_have(self, tag: str, sent_s: float) -> bool:
        return tag in self._tags or sent_s < self._since_s

    def add(self, tag: str, sent_s: float, forget_before_s: float) -> None:
        """Note a bundle durably, and forget those that were sent before `forget_before_s`."""
        while self._by_age and self._by_age[0][0] < forget_before_s:
            self._tags.remove(old := heapq.heappop(self._by_age)[1])
            if self._disk:
                self._disk.delete(_BUCKET, old)
        self._tags.add(tag)
        heapq.heappush(self._by_age, (sent_s, tag))
        if self._disk:
            self._disk.put(_BUCKET, tag, repr(sent_s).encode(), b"")
            self._disk.sync()
