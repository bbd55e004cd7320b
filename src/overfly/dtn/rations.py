"""Keeps made-up pieces from using up a node's disk or memory.

A relay takes pieces on trust, and a maker that has been taken over can sign outputs of any size. No real piece may be
deleted for those. So a node charges what each piece really takes to an *account*, and refuses more once that has too
much *beside what is still free*. No fixed number would do, since a product may be as large as the disks. The sender of
a piece that is refused keeps it.

- A satellite has an account for each sender, so that it goes on serving the others.
- A station has one for all, since honest nodes pass made-up pieces on to it. When that one is getting full, it asks the
  leader which jobs are under way. Each of those then has a *budget* of its own, which follows from its plan.
"""

from collections import Counter
from collections.abc import Collection, Mapping

from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.messaging.bundles import Piece, SourceRoute
from overfly.model.ports import Host

DISK_SHARE, MEMORY_SHARE = 1, 1 / 4
"""An account may have so many times what is free. So it leaves half of the disk, and four fifths of the memory."""
ALLOWANCE_BYTES = 16_000_000
"""An account may always have this much of both."""
MAX_JOBS = 5000
"""A station that has pieces of so many jobs takes those of another only within its budget. Each job takes time, too."""
ANY_JOB = ""
"""A station's account for all the pieces that no budget covers, and for those that it has put by."""

_PUT_BY = "bytes put by"
_PIECE_BYTES, _NAME_BYTES, _HOP_BYTES = 1500, 80, 160
"""About how much memory a piece's entry takes, and each name and each hop in it."""


class Charge(Extensible, frozen=True, array_like=True):
    """What one piece takes."""

    account: str
    """At a satellite this is the piece's sender. At a station it is its job, or `ANY_JOB`."""
    data_bytes: int
    label_bytes: int
    queued_bytes: int = 0
    """The memory that it may take while it waits for the radio, for all the times that it has come."""

    @property
    def disk_bytes(self) -> int:
        return self.data_bytes + self.label_bytes

    @property
    def memory_bytes(self) -> int:
        return self.label_bytes + self.queued_bytes


def label_bytes(piece: Piece, routes: list[SourceRoute]) -> int:
    """Estimate the memory that a piece's entry takes."""
    names = sum(map(len, piece.lineage)) + _NAME_BYTES * len(piece.lineage)
    return _PIECE_BYTES + names + _HOP_BYTES * sum(len(r.route) + len(r.avoid) for r in routes)


class Rations:
    def __init__(self, host: Host, jobs: Collection[str], *, on_ground: bool) -> None:
        """`jobs` are those that have pieces in the store, as that changes."""
        self._host, self._jobs, self._on_ground = host, jobs, on_ground
        self._disk_bytes, self._memory_bytes = Counter[str](), Counter[str]()
        self._put_by_bytes = 0
        self.budgets: Mapping[str, float] = {}
        """How many bytes each job under way may have here, by the leader's last word."""

    def load(self) -> None:
        if label := self._host.disk.label(_PUT_BY, _PUT_BY):
            self._put_by_bytes = codec.decode(label, int)
            self._disk_bytes[ANY_JOB] += self._put_by_bytes

    @property
    def wants_budgets(self) -> bool:
        """Whether a station's common account has a quarter of what it may."""
        lacking = self._lacks(4 * self._disk_bytes[ANY_JOB], 4 * self._memory_bytes[ANY_JOB])
        return lacking is not None or 4 * len(self._jobs) > MAX_JOBS

    def account_for(self, sender: str, job: str, size_bytes: int) -> str:
        if not self._on_ground:
            return sender
        return job if self._disk_bytes[job] + size_bytes <= self.budgets.get(job, 0) else ANY_JOB

    def allows(self, sender: str, job: str, charge: Charge) -> bool:
        """Return whether a piece from `sender` may be stored. If not, log the rejection."""
        if self._on_ground and charge.account != ANY_JOB:
            return True
        on_disk = self._disk_bytes[charge.account] + charge.disk_bytes
        lacking = self._lacks(on_disk, self._memory_bytes[charge.account] + charge.memory_bytes)
        if self._on_ground and len(self._jobs) >= MAX_JOBS and job not in self._jobs:
            lacking = "time"
        if lacking:
            whose = "pieces that no plan foresees" if self._on_ground else "its pieces"
            self._host.reject("store", sender, f"{whose} have their share of this node's {lacking}")
        return not lacking

    def add(self, charge: Charge | None, times: int = 1) -> None:
        if charge is not None:
            self._disk_bytes[charge.account] += times * charge.disk_bytes
            self._memory_bytes[charge.account] += times * charge.memory_bytes
            if not self._disk_bytes[charge.account]:
                del self._disk_bytes[charge.account], self._memory_bytes[charge.account]

    def remove(self, charge: Charge | None) -> None:
        self.add(charge, -1)

    def put_by(self, charge: Charge | None) -> None:
        """Go on charging for the disk that a piece takes, which leaves the store but is kept."""
        if charge is not None:
            self._charge_put_by(charge.disk_bytes)

    def refund(self, size_bytes: int) -> None:
        """Stop charging for a piece of this size that was put by, and is now deleted."""
        self._charge_put_by(-min(size_bytes, self._put_by_bytes))

    def _charge_put_by(self, disk_bytes: int) -> None:
        self._put_by_bytes += disk_bytes
        self._disk_bytes[ANY_JOB] += disk_bytes
        self._host.disk.put(_PUT_BY, _PUT_BY, codec.encode(self._put_by_bytes), b"")

    def _lacks(self, disk_bytes: int, memory_bytes: int) -> str | None:
        """Return what there is too little of for an account of this size, if anything."""
        if max(disk_bytes, memory_bytes) <= ALLOWANCE_BYTES:
            return None
        free = self._host.room()
        if disk_bytes > max(ALLOWANCE_BYTES, DISK_SHARE * free.disk_bytes):
            return "disk"
        return "memory" if memory_bytes > max(ALLOWANCE_BYTES, MEMORY_SHARE * free.memory_bytes) else None
