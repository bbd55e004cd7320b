"""The input files of a run, real or simulated, and the progress reports that the run gives while it executes."""

from pathlib import Path

from msgspec import Struct


class Scenario(Struct, frozen=True):
    fleet_path: Path
    workload_path: Path
    faults_path: Path | None
    out: Path
    products: Path | None = None
    """The folder in which the clients save the products that they download, or None to discard the products."""
    changes_path: Path | None = None


class Tally(Struct, frozen=True):
    """The numbers of jobs in each state, as the clients have seen them so far.

    The clients learn of changes by polling, so these counts lag behind the true ones.
    """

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
    """Both latency percentiles cover only the jobs delivered so far."""

    @property
    def under_way(self) -> int:
        return self.admitted - self.delivered - self.failed - self.cancelled


class RunStatus(Struct, frozen=True):
    now_s: float
    tally: Tally
    note: str = ""
    """The current phase of the run, such as "starting the fleet". It is empty while the workload is simply running."""
