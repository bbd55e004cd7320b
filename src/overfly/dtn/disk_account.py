"""The one account of the real bytes on a station's disk, which every writer of job data asks first.

A node whose disk runs out must stop, and then it cannot even delete. So a disk has a *reserve*. Copies of delivered
products take none of it, and no job is admitted that would need it. Jobs under way may take half, since their sizes
were only estimated. The other half is left to the job records, the archive and deletions.

The disk is measured at each question, because others write to it too. A copy is of use only when it is whole, so its
room is *booked* before its first part is fetched.
"""

import math
from dataclasses import dataclass, field

from overfly.model.ports import Host
from overfly.model.timeouts import HUNG_WALL_S


@dataclass(eq=False)
class DiskAccount:
    _host: Host
    _booked: dict[str, float] = field(default_factory=dict)
    """The bytes that each copy has yet to write, by job key."""
    _refused_bytes: int = 0
    _refused_s: float = -math.inf

    @property
    def spare_bytes(self) -> float:
        """The room for new jobs and for copies."""
        spare_bytes = self._host.room().spare_bytes - sum(self._booked.values())
        return min(spare_bytes, 0) if self.is_refusing else spare_bytes

    @property
    def is_refusing(self) -> bool:
        """Whether a job's data has lately been refused, and would still not fit."""
        host = self._host
        is_recent = host.now() < self._refused_s + HUNG_WALL_S * host.speed
        return is_recent and self._refused_bytes > host.room().usable_bytes

    def take(self, size_bytes: int) -> bool:
        """Return whether so many bytes may be written at once, for a job under way or in place of bytes that go."""
        if not (fits := size_bytes <= self._host.room().usable_bytes):
            self._refused_bytes, self._refused_s = size_bytes, self._host.now()
        return fits

    def book(self, key: str, size_bytes: float) -> bool:
        """Set room aside for a copy. Return False if there is none."""
        if fits := size_bytes <= self.spare_bytes:
            self._booked[key] = size_bytes
        return fits

    def has_booked(self, key: str) -> bool:
        return key in self._booked

    def spend(self, key: str, size_bytes: int) -> bool:
        """Return whether a part of a copy may be written at once. Jobs under way may have taken its booked room."""
        booked_bytes = self._booked.get(key, 0)
        self._booked[key] = max(booked_bytes - size_bytes, 0)
        return self.spare_bytes >= size_bytes

    def release(self, key: str) -> None:
        self._booked.pop(key, None)
