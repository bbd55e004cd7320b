"""The share of a satellite's store that no plan reserves, and the pieces that take it.

Those are spare copies, pieces that a detour has brought to a relay, and the relay's *trail*: the pieces that it has
passed on and could release, but keeps for `trail_s`. If a route breaks further on, a repair can then send them from
here, and not from their origin. The trail gives way to anything else that needs the room.

Only a piece that may have no other holder can take more than the share: see `satellite/borrowing.py`.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from overfly.dtn.index import Held
from overfly.dtn.store import Store
from overfly.model.fleets.fleet import Fleet
from overfly.model.messaging.bundles import SourceRoute
from overfly.model.ports import Host

_MB_DIGITS = 6


class _Passed(NamedTuple):
    at_s: float
    held: Held
    source_route: SourceRoute


class SpareStorage:
    """Accounts for the pieces that have no storage reserved, and sheds the trail."""

    def __init__(self, host: Host, fleet: Fleet, store: Store, doubts: Callable[[str, float], bool]) -> None:
        """`doubts` tells whether a node may have lost data since a time."""
        self._host, self._store, self._doubts = host, store, doubts
        self._fleet, self._trail_s = fleet, fleet.policy.transfers.trail_s
        self._pieces: dict[str, Held] = {}
        """The pieces that take spare storage, by key. Some may have been released since."""
        self._trail: dict[str, _Passed] = {}
        """Those of them that are in the trail, oldest first."""

    @property
    def store_mb(self) -> float:
        """The size of the whole store, which a version of the fleet may change."""
        return self._fleet.capabilities[self._host.name].storage_mb

    @property
    def capacity_mb(self) -> float:
        return self.store_mb * self._fleet.settings.spare_storage_share

    def add(self, held: Held) -> None:
        self._pieces[held.key] = held

    def remove(self, held: Held) -> None:
        """Note that a piece has come by a reserved route, and so takes no spare storage any more."""
        self._pieces.pop(held.key, None)

    def spares(self) -> list[Held]:
        """Return the pieces that take spare storage, and that are kept here and are bound for nowhere else."""
        kept = (held for held in self._pieces.values() if held.resting and self._store.holds(held))
        return [held for held in kept if all(route.spare for route in held.source_routes)]

    def add_to_trail(self, held: Held, source_route: SourceRoute) -> None:
        """Keep for a while a piece that has just been passed on by `source_route`."""
        self._store.relabel(held)
        self._trail[held.key] = _Passed(self._host.now(), held, source_route)
        self.add(held)
        self.make_room(0)

    def remove_from_trail(self, held: Held) -> None:
        self._trail.pop(held.key, None)

    def trail_mb(self) -> dict[str, float]:
        """Return how much storage each job's pieces in the trail take."""
        sizes_mb: dict[str, float] = defaultdict(float)
        for _, held, _ in self._trail.values():
            sizes_mb[held.job] += held.piece.size_mb * self._store.holds(held)
        return sizes_mb

    def make_room(self, size_mb: float) -> bool:
        """Shed the trail until there is room for an unreserved piece of this size. Return whether there is."""
        self._pieces = {key: held for key, held in self._pieces.items() if self._store.holds(held)}
        spare_mb = self.capacity_mb - sum(held.piece.size_mb for held in self._pieces.values())
        return self._shed(size_mb - min(spare_mb, self.store_mb - self._store.used_mb)) <= 0

    def excess_mb(self) -> float:
        """Return by how much the pieces that do not give way exceed the share. It is negative while they leave room."""
        firm = (
            held for key, held in self._pieces.items() if key not in self._trail and self._store.holds(held)
        )
        return round(sum(held.piece.size_mb for held in firm) - self.capacity_mb, _MB_DIGITS)

    def give_way(self, size_mb: float) -> None:
        """Shed the trail until the store as a whole has `size_mb` free."""
        self._shed(self._store.used_mb + size_mb - self.store_mb)

    def _shed(self, short_mb: float) -> float:
        """Release what is too old for the trail, and then the oldest until `short_mb` is freed. Return what is not.

        A piece is kept for good instead if this node has since had reason to doubt its origin or a later holder.
        """
        while self._trail:
            passed_s, held, source_route = next(iter(self._trail.values()))
            if short_mb <= 0 and self._host.now() < passed_s + self._trail_s:
                break
            del self._trail[held.key]
            holders = source_route.origin, *(hop.to for hop in source_route.route)
            if any(self._doubts(node, source_route.issued_s) for node in holders):
                self._store.verify(held.piece.output)  # A relay takes pieces on trust.
                held.resting = True  # Its label can stay, since a restart keeps the whole trail.
            elif self._store.holds(held):
                self._store.release([held])
                short_mb -= held.piece.size_mb
        return short_mb
