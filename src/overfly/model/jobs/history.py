"""A job's history: its plan revisions, steps and transfers, in a form that is archived and shown as JSON."""

from typing import Literal, get_args

from msgspec.structs import replace

from overfly.model.codec import Extensible, known_fields
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE, PRODUCT, Job, JobRecord, Step
from overfly.model.jobs.plan import FlightNote, Plan, Point
from overfly.model.messaging.messages import Run

Repair = Literal["plan_broken", "copy_lost"]
"""Why a plan had to be mended: its product would have come late or never, or an output had lost its second copy."""
REPAIRS: tuple[Repair, ...] = get_args(Repair)

Cause = Literal["admitted", Repair, "improved", "outage", "moved", "cloudy"]
"""Why a plan was made. It is `improved` when a change, such as a satellite's return, allowed an earlier delivery.

It is `outage` when the old plan needed a node during its planned outage, and `moved` when the job took part in an
exchange. It is `cloudy` when a tile was too cloudy, and is captured again or delivered as it was at its clearest.
"""


class Revision(Extensible, frozen=True):
    """A summary of one revision of a job's plan: when and why it was made."""

    revision: int
    at_s: float
    expected_s: float
    """When this revision expected the product to reach the ground."""
    cause: Cause
    about: tuple[str, ...] = ()
    """The nodes whose failure or planned outage led to this revision."""


class PlacedStep(Extensible, frozen=True):
    """One step of a job, with the node and the time at which the plan runs it."""

    step: str
    attempt: int
    op: str
    node: str
    start_s: float
    end_s: float
    size_mb: float
    """The size of the step's output."""
    reported_end_s: float | None
    """The step's end time as its node reported it, or None if no report has come."""
    on_ground: bool = False
    """Whether the node is a station."""
    title: str = ""
    """What the fleet's element file calls the satellite."""
    turn_deg: float | None = None
    battery_wh: float | None = None
    """These two are as in `FlightNote`."""
    shared_aim: Point | None = None
    """As in `Target`."""
    reported_start_s: float | None = None
    """A processing step's start, as its node reported it."""

    def as_run(self, run: Run | None) -> "PlacedStep":
        return replace(self, reported_end_s=run.end_s, reported_start_s=run.start_s) if run else self


class Leg(Extensible, frozen=True):
    to: str
    start_s: float
    end_s: float


class PlannedTransfer(Extensible, frozen=True):
    """Some pieces of a step's output, and their planned route."""

    step: str
    attempt: int
    pieces: tuple[int, ...]
    size_mb: float
    source: str
    route: tuple[Leg, ...]


class JobHistory(Extensible, frozen=True):
    record: JobRecord
    job: Job
    revisions: tuple[Revision, ...]
    tasks: tuple[PlacedStep, ...]
    """The steps as the latest plan schedules them. `transfers` is from the same plan.

    If the product that was delivered came from an earlier plan, its steps are here, without their transfers.
    """
    transfers: tuple[PlannedTransfer, ...]

    @property
    def is_thinned(self) -> bool:
        return bool(self.job.steps) and self.job.steps[-1].op in (CAPTURE, PRODUCT)

    def thinned(self) -> "JobHistory":
        """Return what is kept once the job has expired: its record, and where and when its product was captured.

        A later `change` looks back to those captures, however long ago that was. Those of the products that
        the job has read are in their own jobs' histories, so the steps that name them stay.
        """
        captures = [task for task in self.tasks if task.op == CAPTURE and self.record.delivery]
        targets = (self.job.step[task.step] for task in captures)
        steps = tuple(
            Step(
                step.id,
                CAPTURE,
                lat=step.lat,
                lon=step.lon,
                outline=step.outline,
            )
            for step in targets
        )
        if self.record.delivery:
            steps += self.job.product_steps
        tasks = tuple(
            PlacedStep(t.step, t.attempt, CAPTURE, t.node, t.start_s, t.end_s, 0, None) for t in captures
        )
        return JobHistory(self.record, Job(self.job.key, steps), (), tasks, ())


def placed_steps(plan: Plan, runs: tuple[Run, ...], fleet: Fleet) -> tuple[PlacedStep, ...]:
    latest = {run.output: run for run in runs}
    return tuple(
        PlacedStep(
            *(t.output.step, t.output.attempt, t.op, t.node, t.start_s, t.end_s, t.size_mb),
            reported_end_s=None,
            on_ground=fleet.is_station(t.node),
            title=fleet.titles.get(t.node, ""),
            shared_aim=t.target.shared_aim if t.target else None,
            **known_fields(plan.flight.get(t.output.step, FlightNote())),
        ).as_run(latest.get(t.output))
        for t in plan.tasks
    )


def planned_transfers(plan: Plan, fleet: Fleet) -> tuple[PlannedTransfer, ...]:
    artifacts = {task.output: fleet.artifact(task.size_mb) for task in plan.tasks}
    return tuple(
        PlannedTransfer(
            s.output.step,
            s.output.attempt,
            s.pieces,
            artifacts[s.output].size_of(len(s.pieces)),
            s.source,
            tuple(Leg(hop.to, hop.start_s, hop.end_s) for hop in s.route),
        )
        for s in plan.transfers
        if s.output in artifacts
    )
