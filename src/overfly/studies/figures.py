"""What one run measured. It is all that travels back from a worker, and all that is kept."""

from msgspec import Struct


class Figures(Struct, frozen=True, kw_only=True):
    jobs: int
    delivered: int
    refused: int
    failed: int = 0
    late: int = 0
    wait_p50_s: float | None
    wait_p95_s: float | None
    wait_p99_s: float | None
    """Over all jobs, as in `summary.json`. None is infinite: too many were not delivered."""
    violations: list[str] | None = None
    """The first few that `overfly check` found, or None if the run was not checked."""
    wall_s: float = 0
    host: str = ""
