"""A bulky capture on its way to the disk: a piece on each turn of the loop, from the moment that it begins.

The pieces lie on a shelf of their own until all are there and the capture has ended well. So the store never
holds part of one, and whatever is on that shelf at a start is rubbish.
"""

from collections.abc import Callable

import google_crc32c

from overfly.imaging.streamed import StreamedCapture
from overfly.model.plan import Output
from overfly.model.ports import SPOOLS, Host, call_next_turn


class Spool:
    def __init__(
        self, host: Host, output: Output, film: StreamedCapture, count: int, wanted: Callable[[], bool]
    ) -> None:
        """It is thrown away if, before `keep`, it is no longer `wanted`."""
        self._host, self._count = host, count
        self._name = f"{output.attempt}/{output.step}/{output.job}/{host.now()}"
        self._parts = film.parts(count)
        self._wanted = wanted
        self._on_done: Callable[[], None] | None = None
        self.crcs: dict[str, int] = {}
        """Of each piece so far, by its key on the shelf."""
        call_next_turn(host, self._work)

    @property
    def done(self) -> bool:
        return len(self.crcs) == self._count

    def keep(self, on_done: Callable[[], None]) -> None:
        """Whoever is called back moves the pieces off the shelf, or discards them."""
        self._on_done, self._wanted = on_done, lambda: True
        if self.done:
            on_done()

    def discard(self) -> None:
        for key in self.crcs:
            self._host.disk.delete(SPOOLS, key)

    def _work(self) -> None:
        if not self._wanted():
            self.discard()
        elif not self.done:
            key, data = f"{self._name}/{len(self.crcs)}", next(self._parts)
            self._host.disk.put(SPOOLS, key, b"", data)
            self.crcs[key] = google_crc32c.value(data)
            if self.done and self._on_done is not None:
                self._on_done()
            else:
                call_next_turn(self._host, self._work)
        elif self._on_done is None:
            self._host.at(self._host.now() + 1, self._work)


def clear_spools(host: Host) -> None:
    for key, _ in list(host.disk.labels(SPOOLS)):
        host.disk.delete(SPOOLS, key)
