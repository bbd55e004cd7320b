"""A stage for jobs that read other jobs' products."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

from overfly.ground.site import SiteCore
from overfly.model.future import attempt
from overfly.workloads.workload import Submission
from tests.simulation.stage import SUBMITTED_S, Stage, chain
from tests.swarm.jobs import Json
from tests.swarm.trial import Trial


def reader(*sources: str, key: str = "joined", op: str | None = "mosaic", **more: object) -> Json:
    steps: list[Json] = [{"id": source, "op": "product", "job": source} for source in sources]
    steps += [{"id": "all", "op": op, "inputs": sources}] if op else []
    return {
        "key": key,
        "steps": [*steps, {"id": "out", "op": "downlink", "inputs": [steps[-1]["id"]]}],
        **more,
    }


class Reading(Stage):
    """Two neighbouring tiles are ordered, and then the `readers` at `at_s`."""

    def __init__(
        self,
        folder: Path,
        *readers: Json,
        at_s: float = SUBMITTED_S + 60,
        shape: str = "ground",
        cancel_west_s: float | None = None,
        policy: str = "",
    ) -> None:
        sources = [
            Submission(SUBMITTED_S, chain("west"), cancel_west_s),
            Submission(SUBMITTED_S, chain("east", lon=-139.8)),
        ]
        later = [Submission(at_s + 30 * number, job) for number, job in enumerate(readers)]
        Trial.__init__(self, folder, shape, [*sources, *later], policy=policy)

    def call(self, ask: Callable[[SiteCore], Awaitable[Any]]) -> Any:
        async def answer() -> Any:
            return await ask(self.world.machines[self.leader()].core)

        asked = attempt(answer())
        while not asked.done:
            self.run(1)
        return asked.result()

    def product(self, key: str) -> bytes:
        return self.ask(self.leader(), "product", key).body

    def taker_of(self, step: str) -> str:
        return next(task.node for task in self.plan("joined").tasks if task.output.step == step)
