"""A battery's gauge in a simulation."""

from overfly.model.ports import GaugeReading


class MemoryGauge:
    """The `Gauge` port. The world keeps it, so it outlasts a satellite's machines and disks."""

    def __init__(self) -> None:
        self._reading: GaugeReading | None = None

    def read(self) -> GaugeReading | None:
        return self._reading

    def record(self, reading: GaugeReading) -> None:
        self._reading = reading
