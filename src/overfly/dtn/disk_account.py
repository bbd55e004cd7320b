"""The one account of the real bytes on a station's disk, which every writer of job data asks first.

A node whose disk runs out must stop, and then it cannot even delete. So a disk has a *reserve*. Copies of delivered
products take none of it, and no job is admitted that would need it. Jobs under way may take half, since their sizes
were only estimated. The other half is left to the job records, the archive and deletions.

The disk is measured at each question, because others write to it too. A copy is of use only when it is whole, so its
room is *booked* before its first part is fetched.

Room goes to whoever has asked first. A copy takes none that is *promised* to open jobs whose data comes soon. If it is
*held back* only for that, new jobs must leave room for it, or a steady flow of them would keep it out for good.
"""

import math
from dataclasses import dataclass, field

from overfly.model.ports import Host
from overfly.model.timeouts import FROZEN_WALL_S, HUNG_WALL_S


@dataclass(eq=False)
class DiskAccount:
    _host: Host
    promised_bytes: float = 0
    """How much of this disk the open jobs will soon need, as the leader has last said."""
    _booked: dict[str, float] = field(default_factory=dict)
    """The bytes that each copy has yet to write, by job key."""
    _refused_bytes: int = 0
    _refused_s: float = -math.inf
    _held_back_bytes: float = 0
    _held_back_s: float = -math.inf

    @property
    def spare_bytes(self) -> float:
        """The room for new jobs and for copies."""
        spare_bytes = self._host.room().spare_bytes - sum(self._booked.values())
        return min(spare_bytes, 0) if self.is_refusing else spare_bytes

    @property
    def held_back_bytes(self) -> float:
        """The size of a copy that has lately been held back, and that will be tried again."""
        is_recent = self._host.now() < self._held_back_s + FROZEN_WALL_S * self._host.speed
        return self._held_back_bytes if is_recent else 0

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
        spare_bytes = self.spare_bytes
        if fits := size_bytes <= spare_bytes - self.promised_bytes:
            self._booked[key] = size_bytes
        elif size_bytes <= spare_bytes:
            self._held_back_bytes, self._held_back_s = size_bytes, self._host.now()
        return fits

    def has_booked(self, key: str) -> bool:
        return key in self._booked

    def spend(self, key: str, size_bytes: int) -> bool:
        """Return whether a part of a copy may be written at once. Jobs under way may have taken its booked room.

        A small product's size was only estimated, so it may need more than it has booked.
        """
        booked_bytes = self._booked.get(key, 0)
        self._booked[key] = max(booked_bytes - size_bytes, 0)
        return self.spare_bytes >= size_bytes + (self.promised_bytes if size_bytes > booked_bytes else 0)

    def release(self, key: str) -> None:
        self._booked.pop(key, None)
