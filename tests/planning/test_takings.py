"""Where a job takes other jobs' products, and what those that are booked ahead leave of the lines."""

from collections import Counter

import pytest
from msgspec.structs import replace

from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.plan import Copy, Plan, PlanRequest, Progress
from overfly.model.jobs.sources import Source
from overfly.model.policy import Policy, StationPolicy
from overfly.planning.planner import Planner
from tests.fleets import small, small_contacts, small_ground
from tests.planning.bench import HOUR_S, Bench, tiled

SITES = small_ground().merging_sites[:3]
CELLS = "west", "middle", "east"


def request(key: str) -> PlanRequest:
    """Each cell lies at the same sites, though it has come to another of them first."""
    steps = [Step(cell, "product", job=cell, size_mb=1200) for cell in CELLS]
    steps += Step("all", "mosaic", CELLS), Step("new", "change", ("all",)), Step("out", "downlink", ("new",))
    sources = {cell: Source(cell, 1000, SITES[i:] + SITES[:i]) for i, cell in enumerate(CELLS)}
    return PlanRequest(Job(key, tuple(steps)), 0, 0, 3 * HOUR_S, sources=sources)


def admit(planner: Planner, request: PlanRequest) -> Plan:
    plan = planner.plan(request)
    assert isinstance(plan, Plan), plan
    planner.ledger.apply([plan.reservations])
    return plan


def test_readers_of_the_same_products_are_spread_over_their_sites_and_send_no_input() -> None:
    planner = Planner(small_ground(), small_contacts())
    plans = [admit(planner, request(f"reader-{number}")) for number in range(12)]
    assert all(len({task.node for task in plan.tasks}) == 1 for plan in plans)
    merged = Counter(plan.tasks[-1].node for plan in plans)
    assert merged.keys() == set(SITES) and min(merged.values()) >= 3


@pytest.mark.parametrize("site", SITES)
def test_a_late_product_is_taken_where_the_others_have_been(site: str) -> None:
    planner, asked = Planner(small_ground(), small_contacts()), request("reader")
    plan = admit(planner, replace(asked, avoid=frozenset(SITES) - {site}))
    taken = plan.tasks[:2]
    copies = (Copy(it.output, tuple(small().artifact(it.size_mb).pieces), site, it.end_s) for it in taken)
    progress = Progress(plan, frozenset(CELLS[:2]), frozenset({"east", "all", "new"}), (), tuple(copies))
    sources = asked.sources | {"east": Source("east", 3000, SITES)}
    mended = admit(planner, replace(asked, now_s=1500, progress=progress, sources=sources))
    assert {task.node for task in mended.tasks} == {site}


def test_only_jobs_that_are_booked_ahead_leave_more_of_the_lines_to_those_that_are_yet_to_come() -> None:
    def line_s(now_s: float, **prices: float) -> float:
        bench = Bench(replace(small_ground(400), policy=Policy(stations=StationPolicy(**prices))))
        jobs = (tiled(f"job-{number}", 4, lon=10.0 * number) for number in range(8))
        plans = [bench.admit(replace(job, not_before_s=3 * HOUR_S - now_s), now_s) for job in jobs]
        hops = (hop for plan in plans for sender, hop in plan.hops() if small().is_station(sender))
        return sum(hop.end_s - hop.start_s for hop in hops if small().is_station(hop.to))

    usual = StationPolicy().line_time
    assert line_s(0) < line_s(0, ahead_line_time=usual)
    assert line_s(2 * HOUR_S) == line_s(2 * HOUR_S, ahead_line_time=usual)
