"""The figures measured in one run of a study. A worker sends back only these, and discards the run's record."""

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
    """The three latency percentiles cover all jobs, as in `summary.json`.

    An undelivered job counts as infinitely late, and None means that the percentile is infinite.
    """
    violations: list[str] | None = None
    """The first few violations that `overfly check` found, or None if the run was not checked."""
    wall_s: float = 0
    host: str = ""
