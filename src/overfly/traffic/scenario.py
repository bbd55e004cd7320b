"""The inputs that a driver plays, and the progress that it reports."""

from pathlib import Path

from msgspec import Struct


class Scenario(Struct, frozen=True):
    fleet_path: Path
    workload_path: Path
    faults_path: Path | None
    out: Path
    products: Path | None = None
    """A folder where the analysts keep the products that they fetch."""


class Tally(Struct, frozen=True):
    """The counts that the analysts have seen so far. They poll, so these lag behind the summary's."""

    lines: int = 0
    answered: int = 0
    admitted: int = 0
    refused: int = 0
    invalid: int = 0
    delivered: int = 0
    failed: int = 0
    cancelled: int = 0
    wait_p50_s: float | None = None
    wait_p95_s: float | None = None
    """Both percentiles are over the jobs delivered so far."""

    @property
    def under_way(self) -> int:
        return self.admitted - self.delivered - self.failed - self.cancelled


class RunStatus(Struct, frozen=True):
    now_s: float
    tally: Tally
    note: str = ""
    """What the driver is busy with, if not just playing the workload: "starting the fleet", say."""
