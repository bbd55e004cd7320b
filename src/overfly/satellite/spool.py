"""Writes a large output to the disk, one piece on each turn of the event loop. A capture is written as it is taken.

The pieces stay in a bucket of their own until all are written and the task has succeeded. So the store never holds
part of an output, and whatever is in that bucket when the node starts can be deleted.
"""

from collections.abc import Callable, Iterator

from overfly.dtn.proofs import Sums
from overfly.imaging.streamed import StreamedCapture
from overfly.model.errors import OverflyError
from overfly.model.jobs.plan import Output
from overfly.model.ports import SPOOLS, Host, call_next_turn


class Spool:
    def __init__(
        self,
        host: Host,
        output: Output,
        capture: Callable[[], StreamedCapture],
        count: int,
        wanted: Callable[[], bool],
    ) -> None:
        """Start writing. The pieces are discarded if `wanted` returns False before `keep` is called."""
        self._host, self._count = host, count
        self._name = f"{output.attempt}/{output.step}/{output.job}/{host.now()}"
        self._parts = _parts_of(capture, count)
        self._wanted = wanted
        self._on_done: Callable[[], None] | None = None
        self.sums: dict[str, Sums] = {}
        """The sums of each piece that has been written, by its key in the bucket."""
        self.error: OverflyError | None = None
        """Why the capture could not be rendered. Its pieces have then been discarded."""
        call_next_turn(host, self._work)

    @classmethod
    def of(cls, host: Host, output: Output, data: bytes, count: int) -> "Spool":
        """Start writing an output that is in memory."""
        size = len(data)
        chunks = (data[size * index // count : size * (index + 1) // count] for index in range(count))
        return cls(host, output, lambda: StreamedCapture(size, chunks), count, lambda: True)

    @property
    def done(self) -> bool:
        return len(self.sums) == self._count or self.error is not None

    def keep(self, on_done: Callable[[], None]) -> None:
        """Call `on_done` once every piece is written, or on an `error`. It must move or discard the pieces."""
        self._on_done, self._wanted = on_done, lambda: True
        if self.done:
            on_done()

    def discard(self) -> None:
        for key in self.sums:
            self._host.disk.delete(SPOOLS, key)

    def _work(self) -> None:
        if not self._wanted():
            self.discard()
        elif not self.done:
            self._write_next()
            if self.done and self._on_done is not None:
                self._on_done()
            else:
                call_next_turn(self._host, self._work)
        elif self._on_done is None:
            self._host.at(self._host.now() + 1, self._work)

    def _write_next(self) -> None:
        try:
            key, data = f"{self._name}/{len(self.sums)}", next(self._parts)
        except OverflyError as error:
            self.discard()
            self.error, self.sums = error, {}
        else:
            self._host.disk.put(SPOOLS, key, b"", data)
            self.sums[key] = Sums.of(data)


def _parts_of(capture: Callable[[], StreamedCapture], count: int) -> Iterator[bytes]:
    yield from capture().parts(count)


def clear_spools(host: Host) -> None:
    for key, _ in list(host.disk.labels(SPOOLS)):
        host.disk.delete(SPOOLS, key)
