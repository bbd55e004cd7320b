"""Remembers the control bundles that a reader has accepted, until they are too old to be accepted anyway."""

import heapq

from overfly.model.ports import Disk

_BUCKET = "accepted"


class AcceptedBundles:
    def __init__(self, disk: Disk | None) -> None:
        """With a `disk`, the memory outlasts a restart."""
        self._disk = disk
        self._by_age = sorted((float(sent), tag) for tag, sent in disk.labels(_BUCKET)) if disk else []
        self._tags = {tag for _, tag in self._by_age}

    def __contains__(self, tag: str) -> bool:
        return tag in self._tags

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
