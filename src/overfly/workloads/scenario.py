"""The input files of a run, real or simulated, and the progress reports that the run gives while it executes."""

from pathlib import Path

from msgspec import Struct

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet


class Scenario(Struct, frozen=True):
    fleet_path: Path
    workload_path: Path
    faults_path: Path | None
    out: Path
    products: Path | None = None
    """The folder in which the clients save the products that they download, or None to discard the products."""
    changes_path: Path | None = None
    pool: bool = False
    """Whether each line of the workload is an order that may share tiles."""

    def pooled_on(self, fleet: Fleet) -> Fleet | None:
        """Return the fleet if its orders are to share tiles. Raise `InputError` if they cannot."""
        if self.pool and not fleet.can_merge:
            raise InputError(
                f"{self.fleet_path}: `--pool` merges tiles at stations; give the fleet `[ground]`, a station with "
                "`processors`, and a `mosaic` in `[op]`"
            )
        return fleet if self.pool else None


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
