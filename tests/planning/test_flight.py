"""Plans keep the flight limits, are refused in their name, and use each satellite's own hardware."""

import math
from functools import cache
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.audit.geometry import Orbits, angle_deg, ground_points
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet, OpCost
from overfly.model.fleets.fleet_file import parse_fleet
from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.plan import InTheWay, Plan, PlanRequest, Reservations, Task
from overfly.model.jobs.refusals import Refusal
from overfly.model.messaging.messages import ON_TIME_S
from overfly.planning.moves import Proposer
from overfly.planning.planner import Planner
from overfly.resources.flight import FlightLog
from tests.fleets import EXAMPLES, SMALL
from tests.planning.bench import HOUR_S, Bench, tiled

POWER = """
[power]
array_w = 280
battery_wh = 300
reserve_wh = 200
bus_w = 50
capture_w = 60
compute_w = {compute_w}
crosslink_w = {crosslink_w}
downlink_w = 50
"""


@cache
def world(satellite: str = "", tables: str = "", capture_s: float = 15) -> tuple[Fleet, ContactPlan]:
    text = SMALL.read_text().replace("capture_s = 15", f"capture_s = {capture_s}\n{satellite}")
    fleet = parse_fleet(text + tables, EXAMPLES)
    return fleet, ContactPlan(fleet)


class Ground:
    """Plans and commits as ground control does, at the time `now_s`."""

    def __init__(self, satellite: str = "", tables: str = "", capture_s: float = 15) -> None:
        self.fleet, self.contacts = world(satellite, tables, capture_s)
        self.planner, self.now_s = Planner(self.fleet, self.contacts), 0.0
        self.log = FlightLog(self.fleet, self.contacts, self.planner.ledger, lambda: self.now_s)

    def propose(self, job: Job) -> Plan | Refusal:
        start_s = self.now_s + job.not_before_s
        return self.planner.plan(
            PlanRequest(job, self.now_s, start_s, start_s + job.deadline_s, flight=self.log.state())
        )

    def submit(self, job: Job) -> Plan | Refusal:
        if isinstance(plan := self.propose(job), Plan):
            assert self.log.allows([plan.reservations])
            self.planner.ledger.apply([plan.reservations])
        return plan

    def refusal_when_full(self, job: Job) -> Refusal:
        """Submit `job` until it is refused, and return the refusal of one more that has a shorter deadline."""
        answers = (self.submit(replace(job, key=f"{job.key}{i}", priority="urgent")) for i in range(200))
        assert any(isinstance(answer, Refusal) for answer in answers)
        return self.submit(replace(job, deadline_s=0.7 * job.deadline_s))


def snapshot(key: str, lat: float = 41.0, hours: float = 3) -> Job:
    steps = Step("cap", "capture", lat=lat, lon=12.0, size_mb=10), Step("out", "downlink", ("cap",))
    return Job(key, steps, deadline_s=hours * HOUR_S)


def turns(fleet: Fleet, plans: list[Plan]) -> list[tuple[float, float]]:
    """Return the angle and the time between each two captures of a satellite, by the geometry of the check."""
    orbits, found = Orbits(fleet), []

    def sight(task: Task, time_s: float) -> np.ndarray:
        at_s, target = np.array([time_s]), ground_points(*np.array([[task.target.lat], [task.target.lon]]))[0]
        return orbits.inertial(target - orbits.positions(np.array([fleet.index[task.node]]), at_s), at_s)

    captures = sorted(
        (t for plan in plans for t in plan.tasks if t.target), key=lambda t: (t.node, t.start_s)
    )
    for a, b in pairwise(captures):
        if a.node == b.node:
            found.append((angle_deg(sight(a, a.end_s), sight(b, b.start_s)).item(), b.start_s - a.end_s))
    return found


def test_every_capture_leaves_time_to_turn_and_little_more() -> None:
    ground = Ground("slew_deg_per_s = 1\nsettle_s = 3")
    plans = [ground.submit(tiled(f"j{i}", 4, lat=38 + 2 * i, size_mb=100)) for i in range(4)]
    found = turns(ground.fleet, plans)
    spare_s = [gap_s - 3 - turn_deg for turn_deg, gap_s in found]
    assert min(spare_s) > 0 and np.median(spare_s) < 2
    noted = [note.turn_deg for note in plans[0].flight.values() if note.turn_deg is not None]
    assert noted == pytest.approx([turn_deg for turn_deg, _ in turns(ground.fleet, plans[:1])], abs=1.5)


def test_a_slow_turner_has_time_to_turn_even_if_a_capture_starts_late() -> None:
    ground = Ground("slew_deg_per_s = 0.1\nsettle_s = 2")
    plans = [ground.submit(snapshot(f"j{i}", lat=35 + 0.3 * i, hours=9)) for i in range(40)]
    captures = sorted((plan.tasks[0] for plan in plans), key=lambda task: (task.node, task.start_s))
    for a, b in pairwise(captures):
        pair = replace(plans[0], tasks=(a, replace(b, start_s=b.start_s + ON_TIME_S)))
        assert all(gap_s > 2 + turn_deg / 0.1 for turn_deg, gap_s in turns(ground.fleet, [pair]))


def test_the_tiles_of_one_overflight_are_taken_in_an_order_that_turns_little() -> None:
    job = tiled("row", 4, size_mb=10)
    lons = dict(zip(("cap0", "cap1", "cap2", "cap3"), (12.0, 13.0, 12.05, 13.05), strict=True))
    job = replace(job, steps=tuple(replace(s, lon=lons[s.id]) if s.id in lons else s for s in job.steps))
    plan = Ground("slew_deg_per_s = 1").submit(job)
    captures = sorted((task for task in plan.tasks if task.target), key=lambda task: task.start_s)
    assert len({task.node for task in captures}) == 1
    assert sum(abs(a.target.lon - b.target.lon) > 0.5 for a, b in pairwise(captures)) == 1


def test_two_plans_made_side_by_side_cannot_both_take_the_time_to_turn() -> None:
    ground = Ground("slew_deg_per_s = 0.2")
    first, rival = (ground.propose(snapshot(key, lat)) for key, lat in (("a", 41), ("b", 44)))
    ground.planner.ledger.apply([first.reservations])
    assert ground.planner.ledger.fits([rival.reservations])
    assert not ground.log.allows([rival.reservations])


def test_a_satellite_still_turns_from_a_capture_whose_job_has_ended() -> None:
    ground = Ground("settle_s = 200")
    (taken,) = ground.submit(snapshot("a")).tasks
    ground.now_s = taken.end_s
    ground.log.before([Reservations("a")])
    ground.planner.ledger.apply([Reservations("a")])
    (then,) = ground.submit(snapshot("b")).tasks
    assert then.node != taken.node or then.start_s >= taken.end_s + 200


def test_a_satellite_that_may_just_have_restarted_is_left_time_for_the_longest_turn() -> None:
    ground = Ground("slew_deg_per_s = 1")
    (unhindered,) = ground.propose(snapshot("a")).tasks
    ground.now_s = 15
    (task,) = ground.propose(snapshot("a")).tasks
    assert unhindered.start_s < 15 + 180 <= task.start_s


@pytest.mark.usefixtures("no_rides")
def test_a_refusal_names_the_time_to_turn() -> None:
    assert "no time to turn" in Ground("settle_s = 600").refusal_when_full(snapshot("j", hours=1)).reason


@pytest.mark.usefixtures("no_rides")
def test_a_crowded_morning_keeps_its_last_overflights_for_small_jobs() -> None:
    ground = Ground(capture_s=60)

    def tomorrow(key: str, tiles: int) -> Plan | Refusal:
        return ground.submit(replace(tiled(key, tiles, size_mb=10), not_before_s=3 * HOUR_S))

    refusal = next(a for i in range(99) if isinstance(a := tomorrow(f"large{i}", 8), Refusal))
    assert "kept for urgent jobs, smaller jobs" in refusal.reason
    assert all(isinstance(tomorrow(f"small{i}", 1), Plan) for i in range(10))


def test_a_refusal_names_the_batteries() -> None:
    ground = Ground(tables=POWER.format(compute_w=1500, crosslink_w=0))
    assert "batteries" in ground.refusal_when_full(tiled("j", 2, hours=1.5)).reason


@pytest.mark.parametrize("is_inherited", [False, True])
def test_a_refusal_does_not_blame_batteries_whose_charge_is_only_assumed(is_inherited: bool) -> None:
    power = POWER.format(compute_w=300, crosslink_w=30).replace("battery_wh = 300", "battery_wh = 2000")
    ground = Ground(tables=power)
    memory, ground.now_s = ground.log.memory(), 3 * HOUR_S
    ground.log.recall(memory, sites_boot_s=ground.now_s)
    if is_inherited:
        memory = ground.log.memory()
        ground.log.unsure.clear()
        ground.log.recall(memory)
    refusal = ground.propose(snapshot("a"))
    assert "yet to hear" in refusal.reason and refusal.retry_after_s and not refusal.earliest_deadline_s
    assert "yet to hear" not in ground.propose(snapshot("b", hours=0.001)).reason


def test_a_long_chain_of_steps_pauses_for_its_battery_to_be_full_again() -> None:
    power = POWER.format(compute_w=300, crosslink_w=30).replace("battery_wh = 300", "battery_wh = 2000")
    fleet = replace(world(tables=power)[0], ops={"mosaic": OpCost(mb_per_s=1, output_ratio=1)})
    steps = [Step("s0", "capture", lat=40.0, lon=10.0, size_mb=500)]
    steps += [Step(f"s{i + 1}", "mosaic", (f"s{i}",)) for i in range(16)]
    job = Job("long", (*steps, Step("out", "downlink", ("s16",))), deadline_s=12 * HOUR_S)
    assert isinstance(Planner(fleet, ContactPlan(fleet)).plan(PlanRequest(job, 0, 0, job.deadline_s)), Plan)


def test_a_satellite_that_reports_a_low_battery_is_given_no_work_in_the_dark() -> None:
    ground = Ground(tables=POWER.format(compute_w=60, crosslink_w=20))
    plan = ground.propose(tiled("j", 1))
    task = plan.tasks[1]
    assert 200 < plan.flight[task.output.step].battery_wh < 300
    ground.log.report(task.node, 0, 200)
    assert ground.log.levels()[0].satellite == task.node
    assert not ground.log.allows([plan.reservations])
    again = ground.propose(tiled("j", 1)).tasks[1]
    assert (again.node, again.start_s) != (task.node, task.start_s)


def test_the_standing_plan_drops_the_slowest_crosslinks_that_a_battery_cannot_pay_for() -> None:
    every, kept = (
        set(world(tables=POWER.format(compute_w=60, crosslink_w=watts))[1].rows(0, 7200)) for watts in (0, 90)
    )
    dropped = every - kept
    assert kept < every and 0.2 < len(dropped) / len(every) < 0.7
    assert not any(world()[0].is_station(peer) for _, peer, *_ in dropped)
    assert np.mean([row[4] for row in dropped]) < np.mean([row[4] for row in kept])


VARIANTS = """
[[variant]]
satellites = ["a"]
camera = false
speedup = 20
terminals = 3

[[variant]]
satellites = ["b"]
capture_s = 4.5
speedup = 0.1

[[variant]]
satellites = ["a-00*"]
processor = false
"""


def test_each_step_goes_to_a_satellite_that_can_run_it_and_takes_that_satellites_time() -> None:
    plan = Ground(tables=VARIANTS).submit(tiled("j", 4))
    assert {(t.node[0], t.end_s - t.start_s) for t in plan.tasks if t.target} == {("b", 4.5)}
    masks = [task for task in plan.tasks if task.op == "cloud_mask"]
    assert {(t.node[:4], t.end_s - t.start_s) for t in masks} == {("a-01", 3000 / 40 / 20)}
    assert not any(task.node.startswith("a-00") for task in plan.tasks)


def test_a_satellite_has_as_many_crosslinks_at_once_as_it_has_terminals() -> None:
    fleet, contacts = world(tables=VARIANTS + '[[variant]]\nsatellites = ["b-00*"]\nterminals = 0')

    def most_at_once(name: str) -> int:
        links = [contact for contact in contacts.of(name, 0, 7200) if not fleet.is_station(contact.peer)]
        return max((sum(c.start_s <= link.start_s < c.end_s for c in links) for link in links), default=0)

    assert [most_at_once(name) for name in ("a-003", "b-013", "b-003")] == [3, 2, 0]


def test_a_repair_keeps_a_capture_within_the_longest_turn_and_moves_no_job_for_it() -> None:
    fleet, contacts = world("slew_deg_per_s = 1")
    proposer = Proposer(fleet, contacts)
    log, requests, plans = FlightLog(fleet, contacts, proposer.ledger, lambda: 0), {}, {}
    for job in snapshot("bystander"), snapshot("urgent"), snapshot("movable"):
        start_s = HOUR_S * (job.key == "movable")
        plans[job.key] = plan = proposer.propose(request := PlanRequest(job, 0, start_s, 3 * HOUR_S)).plan
        requests[job.key] = replace(request, progress=Bench(fleet, contacts).after_loss(plan, set(), 0))
        proposer.ledger.apply([plan.reservations])
    (before,), (kept,) = plans["bystander"].tasks, plans["urgent"].tasks
    assert before.node == kept.node
    repair = replace(
        requests["urgent"],
        now_s=kept.start_s - 100,
        moves=InTheWay((requests["movable"],), math.inf),
        flight=log.state(),
    )
    proposal = proposer.propose(repair)
    assert proposal.plan.tasks == (kept,) and not proposal.moved
