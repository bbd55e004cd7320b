"""Jobs to plan, and a test bench that plans, validates and commits them as ground control would."""

import numpy as np
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.plan import Copy, Plan, PlanRequest, Progress, Reservations
from overfly.model.jobs.refusals import Refusal
from overfly.planning.planner import Planner
from overfly.resources import timelines as tl
from overfly.resources.kinds import CAMERA
from overfly.resources.timelines import BIN_S, FULL
from tests.fleets import small, small_contacts
from tests.planning.validator import Validator

HOUR_S = 3600


def tiled(
    key: str, tiles: int, *, lat: float = 41.0, lon: float = 12.0, size_mb: float = 3000, hours: float = 3
) -> Job:
    """The reference job. With four tiles or more it has a diamond: two mosaics share a tile."""
    steps = []
    for i in range(tiles):
        steps += [
            Step(f"cap{i}", "capture", lat=lat + 0.18 * (i // 4), lon=lon + 0.18 * (i % 4), size_mb=size_mb),
            Step(f"mask{i}", "cloud_mask", (f"cap{i}",)),
            Step(f"ortho{i}", "orthorectify", (f"mask{i}",)),
        ]
    orthos = tuple(f"ortho{i}" for i in range(tiles))
    if tiles >= 4:
        steps += [
            Step("south", "mosaic", orthos[: tiles // 2 + 1]),
            Step("north", "mosaic", orthos[tiles // 2 :]),
        ]
    steps += [Step("change", "change", ("south", "north") if tiles >= 4 else orthos)]
    return Job(key, (*steps, Step("out", "downlink", ("change",))), deadline_s=hours * HOUR_S)


@st.composite
def dags(draw: st.DrawFn) -> Job:
    spread = draw(st.sampled_from([0.005, 0.1, 1.0]))
    places = st.tuples(st.floats(-60, 60), st.floats(-180, 180), st.floats(0.5, 1500))
    steps = [
        Step(f"c{i}", "capture", lat=spread * lat, lon=spread * lon, size_mb=size_mb)
        for i, (lat, lon, size_mb) in enumerate(draw(st.lists(places, min_size=1, max_size=6)))
    ]
    for i in range(draw(st.integers(0, 10))):
        inputs = draw(st.lists(st.sampled_from([s.id for s in steps]), min_size=1, max_size=2, unique=True))
        steps.append(
            Step(f"s{i}", draw(st.sampled_from(["cloud_mask", "orthorectify", "change"])), tuple(inputs))
        )
    loose = tuple(s.id for s in steps if not any(s.id in other.inputs for other in steps))
    if len(loose) > 1:
        steps.append(Step("all", "mosaic", loose))
    return Job("dag", (*steps, Step("out", "downlink", (steps[-1].id,))), deadline_s=12 * HOUR_S)


def small_with(storage_mb: float = 128_000, piece_mb: float = 250) -> Fleet:
    fleet = small()
    hardware, settings = (
        replace(fleet.satellite, storage_mb=storage_mb),
        replace(fleet.settings, piece_mb=piece_mb),
    )
    return replace(fleet, satellite=hardware, settings=settings)


class Bench:
    def __init__(self, fleet: Fleet | None = None, contacts: ContactPlan | None = None) -> None:
        fleet, contacts = fleet or small(), contacts or small_contacts()
        self.planner, self.validator = Planner(fleet, contacts), Validator(fleet, contacts)
        self.ledger = self.planner.ledger

    def ask(self, request: PlanRequest) -> Plan | Refusal:
        window, before = self.ledger.window, [array.copy() for array in self.ledger.timelines[:2]]
        answer = self.planner.plan(request)
        self.ledger.move_to(window)
        assert all(map(np.array_equal, before, self.ledger.timelines[:2])), "planning changed the ledger"
        if isinstance(answer, Plan):
            self.validator.add(request, answer)
            assert self.ledger.fits([answer.reservations])
            self.ledger.apply([answer.reservations])
        return answer

    def submit(self, job: Job, now_s: float = 0, avoid: frozenset[str] = frozenset()) -> Plan | Refusal:
        start_s = now_s + job.not_before_s
        return self.ask(PlanRequest(job, now_s, start_s, start_s + job.deadline_s, avoid))

    def admit(self, job: Job, now_s: float = 0, avoid: frozenset[str] = frozenset()) -> Plan:
        plan = self.submit(job, now_s, avoid)
        assert isinstance(plan, Plan), plan
        return plan

    def release(self, plan: Plan) -> None:
        self.ledger.apply([Reservations(plan.job)])

    def booked_mb(self, node: str, time_s: float) -> float:
        fleet = self.validator.fleet
        parts = int(
            self.ledger.timelines.level[self.ledger.resources.number[f"{node}/store/0"], int(time_s) // BIN_S]
        )
        return parts / FULL * fleet.plannable_storage_mb(node)

    def repair(self, job: Job, plan: Plan, lost: set[str], now_s: float) -> Plan | Refusal:
        progress = self.after_loss(plan, lost, now_s)
        return self.ask(PlanRequest(job, now_s, 0, now_s + 12 * HOUR_S, frozenset(lost), progress))

    def mend(self, job: Job, plan: Plan, lost: set[str], now_s: float) -> Plan:
        mended = self.repair(job, plan, lost, now_s)
        assert isinstance(mended, Plan), mended
        return mended

    def after_loss(self, plan: Plan, lost: set[str], at_s: float) -> Progress:
        """What stands of a plan if these nodes are erased at this time."""
        copies, sound, waiting, transfers = list(plan.copies), set(), set(), []
        pieces = {task.output: tuple(self.validator.pieces(task)) for task in plan.tasks}

        def has(node: str, output: object, wanted: tuple[int, ...], time_s: float) -> bool:
            there = (c for c in copies if (c.node, c.output) == (node, output) and c.ready_s <= time_s)
            return (node not in lost or time_s < at_s) and set(wanted) <= {p for c in there for p in c.pieces}

        for task in plan.tasks:
            alive = task.node not in lost or task.end_s < at_s
            if alive and all(has(task.node, source, pieces[source], task.start_s) for source in task.inputs):
                sound.add(task.output.step)
                copies.append(Copy(task.output, pieces[task.output], task.node, task.end_s))
            elif task.node not in lost:
                waiting.add(task.output.step)
            for s in sorted(
                (s for s in plan.transfers if s.output == task.output), key=lambda s: s.arrival_s
            ):
                clear = s.arrival_s < at_s or not lost.intersection(hop.to for hop in s.route)
                if clear and has(s.source, s.output, s.pieces, s.route[0].end_s):
                    transfers.append(s)
                    copies += (
                        Copy(s.output, s.pieces, *at) for at in s.arrivals_s(self.validator.fleet).items()
                    )
        lasting = tuple(copy for copy in copies if copy.node not in lost)
        return Progress(plan, frozenset(sound), frozenset(waiting), tuple(transfers), lasting)


def crowded(hours: float, fleet: Fleet | None = None) -> Bench:
    bench = Bench(fleet)
    cameras = bench.ledger.resources.first[CAMERA, : len(small().satellites)].tolist()
    rows = [tl.Row(camera, 0, int(hours * HOUR_S), 0, tl.CAPTURE, 0) for camera in cameras]
    bench.ledger.apply([bench.ledger.pack("crowd", tl.to_array(rows))])
    return bench
