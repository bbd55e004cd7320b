"""The satellite's camera and processor: when a capture or a processing step can start, and what it produces.

A capture's image is computed when the capture starts, so that the computation overlaps its duration. If it were
computed at the end, each capture would finish late. Processing steps run on the host's `Computer`.

The captures that have the same slot and aim are one *exposure*. Whichever can start first takes the others along, and
the exposure goes on for as long as any of them is still wanted.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import Protocol

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from overfly.dtn.rations import MEMORY_SHARE
from overfly.dtn.store import Store
from overfly.imaging.imager import Imager
from overfly.imaging.products_read import content_bytes
from overfly.imaging.raster import Shot
from overfly.model.errors import OverflyError
from overfly.model.events.data import Captured, Computed
from overfly.model.events.failures import (
    MissedAccessWindow,
    MixedLineage,
    SpoiledCapture,
    StepSuspended,
    TaskFailure,
)
from overfly.model.fleets import fleet as hardware
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future, attempt
from overfly.model.jobs.job_format import limited_mb
from overfly.model.jobs.plan import Output, Target, Task
from overfly.model.large_data import Pace, fits_a_turn, lack_of_memory
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.messaging.real_sizes import output_bytes
from overfly.model.operations.performance import StepMeasurement
from overfly.model.overruns import log_overrun
from overfly.model.ports import SatelliteHost, StepCall, WorkerHost, start_early
from overfly.orbits.earth import ground_point
from overfly.orbits.sky import Sky
from overfly.satellite.attitude import Attitude
from overfly.satellite.booked_order import Execution
from overfly.satellite.large_inputs import InputLost, read_in_turns, stored_bytes
from overfly.satellite.spool import Spool
from overfly.satellite.supply import Supply

TaskOutput = bytes | Spool
"""A task's bytes, either in memory or being written to the disk."""
_Image = tuple[Shot, Callable[[], bytes] | Spool]
"""A capture's image, which is still being computed."""
_PROMPT_S = 1
"""A capture has had to wait for a turn if that put it off by more than this."""
_LOOK_AGAIN_S = 0.125
_LOOKS_PER_CAPTURE = 2
_MOST_LOOKS = 8 * _LOOKS_PER_CAPTURE
_RAISE_RATIO = "raise the `output_ratio` of the plug-ins up to here that return more than it declares"
_NO_CAMERA = hardware.Camera(max_off_nadir_deg=0, capture_s=math.inf)
"""What a relay has. It is given no capture, and could finish none in time."""


def _has_in_frame(camera: hardware.Camera, target: Target) -> bool:
    """A refit can narrow the frame after a capture has joined another job's exposure."""
    centre, aim = ground_point(target.lat, target.lon), ground_point(*target.aim)
    return math.dist(centre.km, aim.km) <= camera.beside_km


class Owner(Protocol):
    """The callbacks through which the camera and the processor consult and inform their node's core."""

    def is_product(self, task: Task) -> bool: ...

    def made(
        self,
        task: Task,
        data: TaskOutput,
        size_mb: float,
        lineage: dict[str, int],
        event: Captured | Computed,
    ) -> None:
        """Store `data` as a finished task's output, of the real size `size_mb`, and log `event`."""

    def forgo(self, task: Task) -> None:
        """Record and report that this attempt of the task will never run."""

    def drop(self, task: Task, kind: type[TaskFailure]) -> None:
        """Forgo the task, and log a `failure` event of the given `kind` about this node."""

    def failed(self, task: Task, error: OverflyError | str) -> None:
        """Record that the task has failed, as when its plug-in fails or a scene cannot be read."""

    def measured(self, step: StepMeasurement) -> None: ...
    def passes_cloud_limit(self, task: Task, capture: bytes) -> bool:
        """Return whether a step that has ended may yield its output. If its input is too cloudy, that is reported."""

    def report_setback(self, job: str) -> None: ...

    def report_lateness(self, job: str) -> None:
        """Tell ground control that the job is behind its plan here, although nothing has failed."""

    def held_up(self, job: str) -> None:
        """Note that one of the job's tasks is just ending late, for a cause."""

    def is_held_up(self, job: str, slot_s: float) -> bool:
        """Return whether the job has missed the start of its slot at `slot_s` for a cause, and not merely by jitter."""

    def has_spare_room(self, size_mb: float) -> bool:
        """Return whether the share of the store that no plan reserves has `size_mb` free."""


class CameraOwner(Owner, Protocol):
    def is_capturing(self, task: Task) -> bool: ...

    def captured(self, task: Task, shot: Shot) -> None:
        """Note what the camera saw for a task whose output has just been passed to `made`."""

    def waiting_tasks(self) -> Iterable[Task]: ...

    def booked_s(self, task: Task) -> float:
        """Return when ground control booked the task's slot."""

    def try_capture(self) -> None:
        """Start a capture that is due, if one can start now."""


def merge_lineages(lineages: Iterable[dict[str, int]]) -> dict[str, int] | None:
    """Merge the lineages of a step's inputs. Return None if they disagree on which attempt of some step they used.

    A lineage maps each step that contributed to an output to the attempt that was used. Lineages can disagree where a
    job's graph forks and joins again, after its capture has been repeated.
    """
    merged: dict[str, int] = {}
    for lineage in lineages:
        for step, number in lineage.items():
            if merged.setdefault(step, number) != number:
                return None
    return merged


class Camera:
    def __init__(
        self, host: SatelliteHost, fleet: Fleet, imager: Imager, supply: Supply, owner: CameraOwner
    ) -> None:
        self._host = host
        self._fleet = fleet
        self._sky = Sky(fleet, host.true_orbits)
        self._attitude: Attitude | None = None
        self._idle_s = host.now()
        self._last_looks: list[tuple[Target, float]] = []
        """Until turning takes any time, where the latest capture ended, and any that were given up since."""
        self._track_attitude()
        self._imager = imager
        self._supply = supply
        self._owner = owner
        self._retries_s: set[float] = set()

    def duration_s(self, task: Task) -> float:
        return self._hardware(self._host.now()).capture_s

    def has_outgrown_slot(self, task: Task) -> bool:
        """A refit can do that. Ground control then takes the capture for lost, and may give the time after it away."""
        return self.duration_s(task) > task.end_s - task.start_s + self._fleet.settings.hop_guard_s

    def _hardware(self, time_s: float) -> hardware.Camera:
        return (
            self._host.true_orbits.roster(self._fleet, time_s).capabilities[self._host.name].camera
            or _NO_CAMERA
        )

    def _track_attitude(self) -> None:
        """Begin to keep track of where the camera points, if turning it takes any time by now."""
        if self._attitude is None and self._hardware(self._host.now()).longest_turn_s:
            self._attitude = Attitude(self._host, self._hardware, self._sky, self._idle_s, self._last_looks)

    def prepare(self, execution: Execution) -> Callable[[], None] | None:
        task = execution.task
        assert task.target is not None
        self._track_attitude()
        if not (
            self._has_in_view(task, execution.start_s)
            and self._has_turned(execution)
            and self._supply.allows(execution)
        ):
            return None
        self._idle_s = execution.end_s
        if self._attitude:
            self._attitude.begins(task.target, execution.end_s)
        execution.others = [
            other
            for other in self._owner.waiting_tasks()
            if other.start_s == task.start_s and other is not task and other.use == task.use
            if self._has_in_view(other, execution.start_s)
        ]
        images = {each.output: self._begin(each, execution.start_s) for each in execution.tasks}
        return self._supply.draw(execution, partial(self._finish, execution, images))

    def _has_in_view(self, task: Task, start_s: float) -> bool:
        """Return whether the target is in view. After a change of orbit it may come a moment late, or not at all."""
        host = self._host
        if task.target is None or start_s + self._hardware(start_s).capture_s > task.target.until_s:
            return False
        if host.true_orbits.versions and not _has_in_frame(self._hardware(start_s), task.target):
            return False
        if not host.true_orbits.versions or self._sky.sees(host.name, task.target, start_s):
            return True
        if start_s < task.start_s + ON_TIME_S:
            self._try_again((start_s // _LOOK_AGAIN_S + 1) * _LOOK_AGAIN_S)
        return False

    def _try_again(self, at_s: float) -> None:
        """Set one timer for all captures that wait for this time. Each timer tries them all, so more would multiply."""

        def wake() -> None:
            self._retries_s.remove(at_s)
            self._owner.try_capture()

        if at_s not in self._retries_s:
            self._retries_s.add(at_s)
            self._host.at(at_s, wake)

    def _has_turned(self, execution: Execution) -> bool:
        """Return whether the camera is steady on the target, and may stay there without spoiling another job's capture.

        A capture makes way for those that were booked later, since its own booking must have been withdrawn. If it has
        had to wait for a turn, it makes way for all.

        A turn cannot be taken back, and another job's command may come only just before its capture. So a job that has
        lost its slot, or has been given a later one, may not turn the camera meanwhile.
        """
        attitude, task, owner = self._attitude, execution.task, self._owner
        if attitude is None or task.target is None:
            return True
        has_lost_slot = execution.start_s > task.start_s + ON_TIME_S and self.is_held_up(task)
        if has_lost_slot or execution.start_s < task.start_s:
            return False
        if (ready_s := attitude.ready_s(task.target, execution.start_s)) > execution.start_s:
            self._try_again(ready_s)
            return False
        has_waited = attitude.ready_s(task.target, task.start_s) > task.start_s + _PROMPT_S
        return not any(
            attitude.would_spoil(task.target, execution.end_s, other)
            and (has_waited or owner.booked_s(other) > owner.booked_s(task))
            for other in owner.waiting_tasks()
            if other.target and other.is_rival_of(task) and other.start_s >= task.start_s
        )

    def _begin(self, task: Task, start_s: float) -> _Image:
        shot, product = self._shot(task, start_s), self._owner.is_product(task)
        if not self._fleet.settings.is_large(task.size_mb):
            return shot, start_early(
                self._host, partial(self._imager.capture, shot, task.size_mb, product=product)
            )
        stream = partial(self._imager.stream, shot, task.size_mb, product=product)
        count = self._fleet.artifact(task.size_mb).piece_count
        return shot, Spool(self._host, task.output, stream, count, lambda: self._owner.is_capturing(task))

    def may_start_early(self, task: Task) -> bool:
        return False

    def behind(self, job: str) -> None:
        """Do nothing. A capture is never behind: it is in its slot, or overdue."""

    def held_up(self, task: Task) -> None:
        self._owner.held_up(task.output.job)

    def is_held_up(self, task: Task) -> bool:
        return self._owner.is_held_up(task.output.job, task.start_s)

    def overdue(self, task: Task, *, was_told_late: bool = False) -> None:
        """Drop the capture. A late command is for ground control to log, since only that knows who was to bring it."""
        if was_told_late:
            self._owner.forgo(task)
        else:
            self._owner.drop(task, MissedAccessWindow)

    def abandon(self, execution: Execution) -> None:
        """Note where the camera points. A capture that is being written to disk sees by itself that it must stop."""
        self._supply.stop(execution)
        if execution.task.target:
            self._looked(execution.task.target, self._host.now())

    def _looked(self, target: Target, time_s: float) -> None:
        if self._attitude:
            self._attitude.looked(target, time_s)
        else:
            self._last_looks = [*self._last_looks, (target, time_s)][-_MOST_LOOKS:]

    def _finish(self, execution: Execution, images: dict[Output, _Image]) -> None:
        now_s, target = self._host.now(), execution.task.target
        assert target is not None
        turn_deg = self._turned(target, execution.start_s, now_s)
        for task in execution.tasks:
            assert task.target is not None
            if execution.stalled or now_s > task.target.until_s:
                if not execution.stalled and execution.end_s <= task.target.until_s:
                    host, output, lag_s = self._host, task.output, now_s - execution.end_s
                    log_overrun(host.log, host.name, lag_s, [output.job], "capture", step=output.step)
                self._owner.drop(task, SpoiledCapture)
            else:
                is_plain = len(execution.tasks) == 1 and target.aim == (target.lat, target.lon)
                (shot, begun), output = images[task.output], task.output
                event = Captured(
                    output.job,
                    output.step,
                    output.attempt,
                    start=shot.time_s,
                    off_nadir_deg=shot.off_nadir_deg,
                    azimuth_deg=shot.azimuth_deg,
                    t=round(now_s, 3),
                    turn_deg=turn_deg,
                    aim=UNSET if is_plain else list(target.aim),
                )
                self._yield(task, shot, begun, event)

    def _yield(self, task: Task, shot: Shot, begun: Callable[[], bytes] | Spool, event: Captured) -> None:
        try:
            data = begun if isinstance(begun, Spool) else begun()
            if isinstance(data, Spool) and data.error:
                raise data.error
        except OverflyError as error:
            self._owner.failed(task, error)
            return
        del self._last_looks[:-_LOOKS_PER_CAPTURE]
        self._owner.made(task, data, task.size_mb, {}, event)
        self._owner.captured(task, shot)

    def _turned(self, target: Target, start_s: float, now_s: float) -> float | UnsetType:
        """Note that a capture is over, and return the turn before it, for its event."""
        turn_deg = self._attitude.turn_deg(target, start_s) if self._attitude else None
        # On a busy host the capture is logged later than it ended. The next must keep its distance from both times.
        self._looked(target, start_s + self._hardware(start_s).capture_s)
        self._looked(target, now_s)
        return UNSET if turn_deg is None else round(turn_deg, 1)

    def _shot(self, task: Task, start_s: float) -> Shot:
        target, start_s = task.target, round(start_s, 3)
        assert target is not None
        view = self._sky.view(self._host.name, target.lat, target.lon, start_s)
        tilt_deg, azimuth_deg = round(view.off_nadir_deg, 2), round(view.azimuth_deg, 2)
        name, framing = self._host.name, (target.outline, target.baseline_s, target.before_baseline)
        return Shot(
            name,
            target.lat,
            target.lon,
            start_s,
            tilt_deg,
            azimuth_deg,
            *framing,
            baseline_boxes=target.baseline_boxes,
        )


class Processor:
    def __init__(self, host: WorkerHost, fleet: Fleet, store: Store, supply: Supply, owner: Owner) -> None:
        self._host, self._fleet = host, fleet
        self._store = store
        self._supply = supply
        self._owner = owner
        self._pace = Pace(host)
        self._early: set[Task] = set()
        """The tasks that have started before their slots, and so before their outputs had storage reserved."""

    @property
    def _ops(self) -> dict[str, hardware.OpCost]:
        return self._host.computer.operations(self._host.now())

    def duration_s(self, task: Task) -> float:
        """Return the step's booked time, or its time by the fleet's figures if its real inputs make that longer."""
        cost = self._ops[task.op]
        firsts = [self._store.pieces(source).get(0) for source in task.inputs]
        sizes_mb = [held.piece.output_mb for held in firsts if held]
        is_known = len(sizes_mb) == len(firsts)
        by_figures_s = cost.duration_s(limited_mb(sum(sizes_mb) * cost.output_ratio)) if is_known else 0
        return max(by_figures_s, task.end_s - task.start_s)

    def prepare(self, execution: Execution) -> Callable[[], None] | None:
        task = execution.task
        labels = [label for source in task.inputs if (label := self._store.label(source))]
        if len(labels) < len(task.inputs):
            return None
        lineage = merge_lineages(label.lineage for label in labels)
        if lineage is None:
            self._owner.drop(task, MixedLineage)
            return None
        input_mb, booked_s = sum(label.output_mb for label in labels), task.end_s - task.start_s
        if not self._can_hold(task, input_mb):
            self._owner.failed(task, f"its inputs together are far larger than was planned; {_RAISE_RATIO}")
            return None
        if lack := self._lack_of_memory(task):
            self._owner.failed(task, lack)
            return None
        if not self._supply.allows(execution) or (inputs := self._read(execution)) is None:
            return None
        product = self._owner.is_product(task)
        asked = task.parameters, task.pixel_m
        call = StepCall(task.output, task.op, inputs, input_mb, product, execution.start_s, booked_s, *asked)
        execution.step = step = self._host.computer.start(call)
        plug_in, is_overdue = None if task.op in hardware.BUILT_IN_OPS else step.plug_in, False

        def note_if_overdue() -> None:
            nonlocal is_overdue
            is_overdue = plug_in is not None and not plug_in.done

        if plug_in is not None:
            step.ended.when_done(note_if_overdue)

        def finish() -> None:
            try:
                data, size_mb = step.result()
            except InputLost:
                self._owner.forgo(task)
                return
            except OverflyError as error:
                self._owner.failed(task, error)
                return
            self._owner.measured(
                StepMeasurement.of(task.op, self._ops[task.op], input_mb, step.took_s(), size_mb)
            )
            read = inputs.result() if isinstance(inputs, Future) else inputs
            if plug_in is not None and not execution.stalled:
                took_s = self._host.now() - execution.start_s if is_overdue else step.took_s()
                real_mb = input_mb * content_bytes(data) / sum(map(content_bytes, read))
                real = StepMeasurement.of(task.op, self._ops[task.op], input_mb, took_s, real_mb)
                self._owner.measured(replace(real, is_of_plug_in=True))
            if not self._owner.passes_cloud_limit(task, read[0]):
                return
            attempts = {source.step: source.attempt for source in task.inputs}
            output = task.output
            event = Computed(output.job, output.step, output.attempt, execution.start_s, attempts)
            self._owner.made(task, data, size_mb, lineage, event)
            if execution.stalled:
                about = [self._host.name]
                self._host.log(StepSuspended(about, [output.job], output.step))

        return self._supply.draw(execution, finish)

    def _input_bytes(self, task: Task) -> int:
        return sum(stored_bytes(self._store, source) for source in task.inputs)

    def _is_large_at_station(self, task: Task) -> bool:
        return self._fleet.is_station(self._host.name) and not fits_a_turn(self._input_bytes(task))

    def _read(self, execution: Execution) -> Sequence[bytes] | Future[Sequence[bytes]] | None:
        """Return a step's inputs, or None if one is damaged. A station must go on serving while it reads large ones."""

        def is_wanted() -> bool:
            return not (execution.step and execution.step.plug_in and execution.step.plug_in.done)

        task = execution.task
        if self._is_large_at_station(task):
            return attempt(read_in_turns(self._store, task.inputs, self._pace, is_wanted))
        read = (self._store.read_whole(source, math.inf) for source in task.inputs)
        inputs = [data for data in read if data is not None]
        return inputs if len(inputs) == len(task.inputs) else None

    def _lack_of_memory(self, task: Task) -> str | None:
        """Return why a step would exhaust a station's memory. The node and the step's process each hold its data."""
        if not self._is_large_at_station(task):
            return None
        data_bytes = self._input_bytes(task) + output_bytes(self._fleet.settings, task.size_mb)
        return lack_of_memory(self._host, 2 * data_bytes)

    def _can_hold(self, task: Task, input_mb: float) -> bool:
        """Return whether a step's data is within reason, by its inputs' real sizes and by those on their labels.

        A `size_limit` may have been raised since the job was admitted, so more is read if this host has the memory.
        """
        ratio, most_bytes = self._ops[task.op].output_ratio, self._host.computer.most_bytes
        if 1e6 * input_mb * ratio / self._fleet.settings.byte_scale > most_bytes(task.size_mb):
            return False
        input_bytes = sum(map(self._store.received_bytes, task.inputs))
        return input_bytes <= most_bytes(task.size_mb / ratio) or (
            self._fleet.has_plug_ins and input_bytes <= MEMORY_SHARE * self._host.room().memory_bytes
        )

    def has_outgrown_slot(self, task: Task) -> bool:
        """Only running a step shows how long it takes."""
        return False

    def may_start_early(self, task: Task) -> bool:
        """Return whether the store has room, outside all reservations, for this and the other early outputs."""
        if not all(self._store.label(source) for source in task.inputs):
            return False
        self._early = {early for early in self._early if early.start_s > self._host.now()}
        if has_room := self._owner.has_spare_room(sum(early.size_mb for early in {task, *self._early})):
            self._early.add(task)
        return has_room

    def behind(self, job: str) -> None:
        self._owner.report_lateness(job)

    def held_up(self, task: Task) -> None:
        self._owner.held_up(task.output.job)

    def is_held_up(self, task: Task) -> bool:
        return self._owner.is_held_up(task.output.job, task.start_s)

    def overdue(self, task: Task, *, was_told_late: bool = False) -> None:
        self._owner.report_setback(task.output.job)

    def abandon(self, execution: Execution) -> None:
        self._supply.stop(execution)
        if execution.step is not None:
            execution.step.stop()
