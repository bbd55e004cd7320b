"""Captures and processing steps: when each can start, and what it yields."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Protocol

from overfly.dtn.store import Store
from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from overfly.model.errors import OverflyError
from overfly.model.fleet import Fleet
from overfly.model.messages import ON_TIME_S
from overfly.model.plan import Task, piece_count
from overfly.model.ports import Host
from overfly.orbits.sky import Sky
from overfly.satellite.draft import Draft
from overfly.satellite.unit import Execution

Yield = Callable[[], bytes] | Draft
"""A task's bytes: to be had for the asking, or on their way to the disk already."""


class Owner(Protocol):
    def is_product(self, task: Task) -> bool: ...

    def made(
        self, task: Task, data: Yield, lineage: dict[str, int], event: str, **fields: object
    ) -> None: ...

    def drop(self, task: Task, kind: str) -> None:
        """This attempt will never run."""

    def failed(self, task: Task, why: str) -> None:
        """Its plug-in has raised, or has returned rubbish."""

    def behind(self, job: str) -> None: ...

    def is_capturing(self, task: Task) -> bool: ...


def merge_lineages(lineages: Iterable[dict[str, int]]) -> dict[str, int] | None:
    """None if two inputs rest on different attempts of one step, as in a diamond after a second capture."""
    merged: dict[str, int] = {}
    for lineage in lineages:
        for step, attempt in lineage.items():
            if merged.setdefault(step, attempt) != attempt:
                return None
    return merged


class Camera:
    def __init__(self, host: Host, fleet: Fleet, imager: Imager, owner: Owner) -> None:
        self._host = host
        self._capture_s = fleet.satellite.capture_s
        self._settings = fleet.settings
        self._sky = Sky(fleet)
        self._imager = imager
        self._owner = owner

    def duration_s(self, task: Task) -> float:
        return self._capture_s

    def prepare(self, task: Task) -> Callable[[Execution], None] | None:
        assert task.target is not None
        if self._host.now() + self._capture_s > task.target.until_s:
            return None
        if not self._settings.is_bulky(task.size_mb):
            return self._finish
        shot = self._shot(task, self._host.now())
        film = self._imager.film(shot, task.size_mb, product=self._owner.is_product(task))
        count = piece_count(task.size_mb, self._settings.piece_mb)
        draft = Draft(self._host, task.output, film, count, lambda: self._owner.is_capturing(task))
        return partial(self._finish, begun=(shot, draft))

    def overdue(self, task: Task) -> None:
        self._owner.drop(task, "missed_look")

    def _finish(self, execution: Execution, begun: tuple[Shot, Draft] | None = None) -> None:
        task, target = execution.task, execution.task.target
        assert target is not None
        if execution.stalled or self._host.now() > target.until_s:
            self._owner.drop(task, "spoiled_capture")
            return
        shot = begun[0] if begun else self._shot(task, execution.start_s)
        data = (
            begun[1]
            if begun
            else partial(self._imager.capture, shot, task.size_mb, product=self._owner.is_product(task))
        )
        angles = {"off_nadir_deg": shot.off_nadir_deg, "azimuth_deg": shot.azimuth_deg}
        self._owner.made(task, data, {}, "captured", start=shot.time_s, **angles)

    def _shot(self, task: Task, start_s: float) -> Shot:
        target, start_s = task.target, round(start_s, 3)
        assert target is not None
        view = self._sky.view(self._host.name, target.lat, target.lon, start_s)
        tilt_deg, azimuth_deg = round(view.off_nadir_deg, 2), round(view.azimuth_deg, 2)
        return Shot(self._host.name, target.lat, target.lon, start_s, tilt_deg, azimuth_deg)


class Processor:
    def __init__(self, fleet: Fleet, store: Store, imager: Imager, owner: Owner) -> None:
        self._ops = fleet.ops
        self._store = store
        self._imager = imager
        self._owner = owner

    def duration_s(self, task: Task) -> float:
        cost = self._ops[task.op]
        return task.size_mb / cost.output_ratio / cost.mb_per_s

    def prepare(self, task: Task) -> Callable[[Execution], None] | None:
        labels = [label for source in task.inputs if (label := self._store.label(source))]
        if len(labels) < len(task.inputs):
            return None
        lineage = merge_lineages(label.lineage for label in labels)
        if lineage is None:
            self._owner.drop(task, "mixed_lineage")
            return None
        inputs = [data for source in task.inputs if (data := self._store.read_whole(source)) is not None]
        if len(inputs) < len(task.inputs):
            return None

        def finish(execution: Execution) -> None:
            try:
                data = self._imager.compute(
                    task.op, inputs, task.size_mb, product=self._owner.is_product(task)
                )
            except OverflyError as error:
                self._owner.failed(task, str(error))
                return
            attempts = {source.step: source.attempt for source in task.inputs}
            self._owner.made(
                task, lambda: data, lineage, "computed", start=execution.start_s, inputs=attempts
            )
            if execution.start_s > task.start_s + ON_TIME_S or execution.stalled:
                self._owner.behind(task.output.job)

        return finish

    def overdue(self, task: Task) -> None:
        self._owner.behind(task.output.job)
