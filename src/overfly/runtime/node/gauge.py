"""A battery's gauge on a real host. It is a small file outside the node's folder, so faults of that disk spare it.

It lasts as long as the host's supervisor, which clears it on starting. A file from before then could be old without
showing it, after a power cut, a restored folder or a node's stay on another host. So it is never synced.
"""

from pathlib import Path

from msgspec import DecodeError, msgpack

from overfly.model.ports import GaugeReading


class FileGauge:
    """The `Gauge` port for a satellite's process."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def read(self) -> GaugeReading | None:
        try:
            return msgpack.decode(self._path.read_bytes(), type=GaugeReading)
        except (FileNotFoundError, DecodeError):
            return None

    def record(self, reading: GaugeReading) -> None:
        self._path.parent.mkdir(exist_ok=True)
        draft = self._path.with_name(self._path.name + ".new")
        draft.write_bytes(msgpack.encode(reading))
        draft.replace(self._path)
