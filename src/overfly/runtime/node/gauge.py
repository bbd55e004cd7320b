"""A battery's gauge on a real host. It is a small file outside the node's folder, so faults of that disk spare it.

A file from before the host's supervisor started could be old without showing it, after a power cut, a restored folder
or a node's stay on another host. So the supervisor marks it as such, and its satellite assumes the worst of the time
since it was written. That is also why it need never be synced.
"""

from pathlib import Path

from msgspec import DecodeError
from msgspec.structs import replace

from overfly.model import codec
from overfly.model.ports import GaugeReading
from overfly.runtime.durable import read_if_readable


class FileGauge:
    """The `Gauge` port for a satellite's process."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self) -> GaugeReading | None:
        try:
            return codec.decode(read_if_readable(self._path) or b"", GaugeReading)
        except DecodeError:
            return None

    def doubt(self) -> None:
        """Mark the reading as one that may be old. The camera may have turned anywhere since."""
        if reading := self.read():
            self.record(replace(reading, pointing=None, may_be_old=True))

    def record(self, reading: GaugeReading) -> None:
        self._path.parent.mkdir(exist_ok=True)
        draft = self._path.with_name(self._path.name + ".new")
        draft.write_bytes(codec.encode(reading))
        draft.replace(self._path)
