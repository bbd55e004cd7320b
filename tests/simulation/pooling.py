"""A stage for orders that share tiles."""

import json
from pathlib import Path

from overfly.orders.areas import Tile
from overfly.workloads.workload import Submission
from tests.simulation.reading import Reading
from tests.simulation.stage import SUBMITTED_S
from tests.swarm.jobs import Json
from tests.swarm.pooling import order, pooled
from tests.swarm.trial import Trial

HERE = Tile(-20.01, -140.02)
PATIENT = "pool = { repeats = 2, reuse = 0, hold_s = 7200, hold_share = 0.08333 }"
"""A policy by which cells start after a quarter of an hour, and may wait for this small fleet's next overflight."""


class Crowd(Reading):
    """Three orders with captures of their own make a crowd, and then `orders` come, half a minute apart."""

    def __init__(
        self, folder: Path, *orders: Json, cancels_s: dict[str, float] | None = None, policy: str = PATIENT
    ) -> None:
        self.folder = folder / "record"
        jobs = [*(order(f"early-{number}", HERE) for number in range(3)), *orders]
        lines = [
            Submission(SUBMITTED_S + 30 * number, job, (cancels_s or {}).get(job["key"]))
            for number, job in enumerate(jobs)
        ]
        with pooled():
            Trial.__init__(self, folder, "ground", lines, policy=policy)

    def cells_of(self, key: str) -> list[str]:
        path = self.folder / "events/_pool.jsonl"
        events = map(json.loads, path.read_text().splitlines()) if path.exists() else ()
        return next((event["cells"] for event in events if event["job"] == key), [])
