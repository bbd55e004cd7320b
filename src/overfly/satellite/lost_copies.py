"""Keeps on the disk which pieces a fault has left alone, so that they still come first after a restart.

Ground control would say so again, but it may be out of reach for an orbit. Until then a restarted holder would take
these pieces for no worse off than the hundreds of which it is merely unsure.
"""

from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.jobs.plan import Output
from overfly.model.ports import Disk

_LOST_COPIES = "lost-copies"


class LostCopy(Extensible, frozen=True, array_like=True):
    """What a holder knows of one piece whose other copy a fault has taken."""

    output: Output
    index: int
    counted_on: tuple[str, ...]
    counted_s: float
    """Where the piece was last believed to have a copy, and when."""
    lost_s: dict[str, float]
    """The holders that ground control has said to be lost since, and by when."""
    wanted_s: float
    """Since when the piece has wanted a spare."""


class LostCopies:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._written = {job: codec.decode(label, list[LostCopy]) for job, label in disk.labels(_LOST_COPIES)}
        self.found = [copy for copies in self._written.values() for copy in copies]
        """Those that were on the disk at the start, and have yet to be taken in."""

    @property
    def has_any(self) -> bool:
        return bool(self._written)

    def write(self, copies: list[LostCopy]) -> None:
        """Make `copies` all that the disk has."""
        by_job: dict[str, list[LostCopy]] = {}
        for copy in copies:
            by_job.setdefault(copy.output.job, []).append(copy)
        if by_job == self._written:
            return
        for job in self._written | by_job:
            if job not in by_job:
                self._disk.delete(_LOST_COPIES, job)
            elif by_job[job] != self._written.get(job):
                self._disk.put(_LOST_COPIES, job, codec.encode(by_job[job]), b"")
        self._disk.sync()
        self._written = by_job
