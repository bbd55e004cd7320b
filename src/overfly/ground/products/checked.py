"""Remembers, on a site's own disk, for how much of the archive that site is known to hold its share of the products.

The share depends on which sites are up, and can only shrink as more come up. So what was checked with some sites up
holds whenever those are, and neither a start nor the return of another site makes this one go through the archive.
An old disk has old notes, and a salvaged one has none.
"""

from collections.abc import Collection

from msgspec.structs import replace

from overfly.ground.records.archive import Archive
from overfly.model import codec
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import DAMAGE, Disk

_CHECKED = "segments checked"


class _Note(codec.Extensible, frozen=True):
    sites_up: tuple[str, ...]
    segments: int
    basis: bytes
    """All else that decided the share. The note is void if that has changed."""


class CheckedSegments:
    def __init__(self, disk: Disk, fleet: Fleet, archive: Archive) -> None:
        self._disk, self._fleet, self._archive = disk, fleet, archive
        if disk.label(DAMAGE, DAMAGE) is not None:
            disk.delete(_CHECKED, _CHECKED)
        label = disk.label(_CHECKED, _CHECKED)
        self._notes = codec.decode(label, list[_Note]) if label else []

    def count(self, sites_up: Collection[str]) -> int:
        """Return how many of the first segments need no check while these sites are up."""
        return max((it.segments for it in self._valid() if set(it.sites_up) <= set(sites_up)), default=0)

    def note(self, sites_up: Collection[str], segments: int) -> None:
        if sites_up and self.count(sites_up) < segments <= self._archive.count:
            self._notes = [it for it in self._valid() if not set(sites_up) <= set(it.sites_up)]
            self._notes.append(_Note(tuple(sites_up), segments, self._basis(segments)))
            self._save()

    def count_on(self, sites: Collection[str]) -> None:
        """Make every note depend on `sites` being up, before a copy is deleted that is needed while they are not."""
        if notes := [it for it in self._notes if not set(sites) <= set(it.sites_up)]:
            self._notes = [it for it in self._notes if it not in notes]
            self._notes += (replace(it, sites_up=tuple(sorted({*it.sites_up, *sites}))) for it in notes)
            self._save()

    def _save(self) -> None:
        self._disk.put(_CHECKED, _CHECKED, codec.encode(self._notes), b"")
        self._disk.sync()

    def _valid(self) -> list[_Note]:
        return [
            it
            for it in self._notes
            if it.segments <= self._archive.count and it.basis == self._basis(it.segments)
        ]

    def _basis(self, segments: int) -> bytes:
        archive, settings = self._archive, self._fleet.settings
        store = f"receipts of {settings.product_store.url}" if settings.product_store else ""
        placement = self._fleet.sites[0], settings.product_copies, store
        return codec.encode_bare((archive.era, archive.summary(segments).digest, placement))
