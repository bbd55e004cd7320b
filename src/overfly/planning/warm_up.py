"""Compiles the planner's kernels ahead of its first request."""

from datetime import UTC, datetime

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.almanac import FIRST_VERSION, Almanac, FleetVersion
from overfly.model.fleets.fleet import (
    Crosslink,
    Elements,
    Fleet,
    Ground,
    GroundLink,
    Hardware,
    OpCost,
    Power,
    Station,
)
from overfly.model.jobs.job import CAPTURE, DOWNLINK, Job, Step
from overfly.model.jobs.plan import Copy, Plan, PlanRequest, Progress
from overfly.planning.planner import Planner
from overfly.resources.flight import FlightLog


def tiny_fleet() -> Fleet:
    epoch = datetime(2027, 1, 1, tzinfo=UTC)
    return Fleet(
        name="warm-up",
        epoch=epoch,
        satellites=tuple(Elements(f"s{i}", epoch, 0.1, 0, 10 * i, 15) for i in range(2)),
        stations=(Station("station", 0, 0, 2, True),),
        satellite=Hardware(10_000, 40, 5, 2),
        power=Power(300, 300, 100, 10, 10, 10, 10, 10),
        crosslink=Crosslink(2, 3000, 80, 1000, 200, 10, 120, 600, 10),
        ground_link=GroundLink(10, 400, 2, 30),
        ops={"mosaic": OpCost(50, 1)},
    )


def warm_up() -> None:
    """Compile or load the planner's numba functions. Call it before forking, to share them.

    It plans a small job, repairs it, and plans it on the ground, since each of those calls functions of its own.
    """
    fleet = tiny_fleet()
    captures = tuple(Step(name, CAPTURE, lat=0.0, lon=60.0, size_mb=10) for name in "ab")
    # Each tile has a step of its own, so that offloading it is considered.
    steps = Step("c", "mosaic", ("a",)), Step("d", "mosaic", ("b",)), Step("e", "mosaic", ("c", "d"))
    job = Job("warm-up", (*captures, *steps, Step("f", DOWNLINK, ("e",))))
    planner = Planner(fleet, contacts := ContactPlan(fleet))
    plan = planner.plan(request := PlanRequest(job, 0, 0, 12 * 3600))
    assert isinstance(plan, Plan), plan
    planner.ledger.fits([plan.reservations])
    FlightLog(fleet, contacts, planner.ledger, lambda: 600).allows([plan.reservations])
    planner.ledger.apply([plan.reservations])
    copies = tuple(Copy(task.output, (0,), task.node, task.end_s) for task in plan.tasks if task.target)
    planner.plan(replace(request, progress=Progress(plan, frozenset("ab"), frozenset(), (), copies)))
    moved = FleetVersion.of(FIRST_VERSION + 1, 0, 0, [replace(fleet.satellites[0], mean_anomaly_deg=5)])
    contacts.following(Almanac([moved])).blocks(0, 1)
    stations = tuple(Station(name, 0, 0, 2, True, processors=1) for name in ("one", "other"))
    fleet = replace(fleet, stations=stations, ground=Ground(1000, 1000), ops={"mosaic": OpCost(1e-4, 1)})
    answer = Planner(fleet, ContactPlan(fleet)).plan(request)
    assert isinstance(answer, Plan), answer
