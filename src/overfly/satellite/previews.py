"""Sends the previews of a satellite's own captures to the ground, and passes on those of others.

Previews are routed like control bundles, but wait apart from those, so that they crowd none out. They are a job's data,
and so cross in no hail. They count against the store, in which they give way to everything else.
"""

from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from overfly.dtn.forwarding import Forwarder, address
from overfly.dtn.links import Links
from overfly.dtn.proofs import Maker
from overfly.dtn.store import Store
from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from overfly.model import codec
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import GROUND, Fleet
from overfly.model.jobs.plan import Hop, Route, Task
from overfly.model.messaging.bundles import ControlBundle
from overfly.model.messaging.messages import Command
from overfly.model.messaging.previews import SIZE_SHARE, Preview
from overfly.model.ports import Host

STORE_SHARE = 0.05
"""Previews take at most this share of a store."""
MOST_BYTES, _ENTRY_BYTES = 32_000_000, 2000
"""The most memory that they really take, and about how much each takes beyond its body."""


class PreviewRelay(Forwarder):
    def __init__(self, host: Host, fleet: Fleet, links: Links, store: Store, imager: Imager) -> None:
        super().__init__(host, links, host.name, lambda _: None)
        self._fleet, self._store, self._imager = fleet, store, imager
        self._with_radio: dict[str, list[tuple[float, int]]] = {}
        """The sizes of the previews that were given to each open contact. Any of them may not have left yet."""

    def make(self, command: Command, task: Task, shot: Shot) -> None:
        """Send the preview of a capture that has just ended."""
        size_mb, host = SIZE_SHARE * task.size_mb, self._host
        if (route := self._links.find(GROUND, host.now(), size_mb, ())) is None:
            return
        with suppress(OverflyError):  # A scene may have become unreadable.
            preview = Preview(task.output, shot.time_s, self._imager.preview(shot, size_mb))
            signed = Maker(host.maker_keys, command.outputs, command.warrant).vouch_for(preview)
            bundle = replace(address(host.name, GROUND, codec.encode(signed), route), preview_mb=size_mb)
            if self._has_room(bundle):
                self.forward(bundle)

    def receive(self, bundle: ControlBundle) -> None:
        if bundle.destination == GROUND and self._has_room(bundle):
            super().receive(bundle)

    def link_down(self, peer: str, unsent: Iterable[ControlBundle]) -> None:
        self._with_radio.pop(peer, None)
        self.review(unsent)

    def give_way(self) -> None:
        """Drop the previews that wait, the latest first, until all fit in what the store has left."""
        while self.waiting and not self._has_room():
            self.waiting.pop()

    def _has_room(self, *more: ControlBundle) -> bool:
        sizes = [size for given in self._with_radio.values() for size in given]
        sizes += map(_sizes_of, (*self.waiting, *more))
        store_mb = self._fleet.capabilities[self._host.name].storage_mb
        room_mb = min(STORE_SHARE * store_mb, store_mb - self._store.used_mb)
        return sum(mb for mb, _ in sizes) <= room_mb and sum(real for _, real in sizes) <= MOST_BYTES

    def _can_take(self, hop: Hop) -> bool:
        return hop.to in self._links.up

    def _by_hail(self, destination: str) -> Route | None:
        return None

    def _transmit(self, bundle: ControlBundle) -> None:
        self._with_radio.setdefault(bundle.route[0].to, []).append(_sizes_of(bundle))
        super()._transmit(bundle)


def _sizes_of(preview: ControlBundle) -> tuple[float, int]:
    """Return its modelled size in MB, and its real one in bytes."""
    return preview.preview_mb, len(preview.body) + _ENTRY_BYTES
