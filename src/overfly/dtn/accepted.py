"""Remembers the control bundles that a reader has accepted, until they are too old to be accepted anyway.

That memory may lack some: a disk can be erased, salvaged or rolled back, and a leader's ends with its term. A reader
cannot tell that, so any bundle that was sent before it began counts as accepted. To the sender it is a lost message.
That rule compares two hosts' clocks, and the disk covers a sender whose clock is ahead.
"""

import heapq

from overfly.model.ports import Disk

_BUCKET = "accepted"


class AcceptedBundles:
    def __init__(self, disk: Disk | None, now_s: float) -> None:
        """With a `disk`, the memory outlasts a restart."""
        self._disk, self._since_s = disk, now_s
        self._by_age = sorted((float(sent), tag) for tag, sent in disk.labels(_BUCKET)) if disk else []
        self._tags = {tag for _, tag in self._by_age}

    def __contains__(self, tag: str) -> bool:
        return tag in self._tags

    def may_lack(self, sent_s: float, now_s: float) -> bool:
        """Return whether a bundle is from before the reader began. Its clock may have been put back since."""
        self._since_s = min(self._since_s, now_s)
        return sent_s < self._since_s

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
