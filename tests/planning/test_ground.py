"""Plans for the small fleet with processors at its control sites, and limited lines between its stations."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.plan import Movable, Plan, PlanRequest
from overfly.model.jobs.refusals import Refusal
from overfly.model.policy import Policy, StationPolicy
from tests.fleets import small, small_ground
from tests.planning.bench import HOUR_S, Bench, dags, tiled
from tests.planning.test_moves import URGENT, Crowd

JOB = tiled("job", 8)


def mosaic(key: str, tiles: int, lon: float = 12.0, size_mb: float = 3000) -> Job:
    """A job whose product is nearly as large as its tiles."""
    job = tiled(key, tiles, lon=lon, size_mb=size_mb)
    steps = [step for step in job.steps if step.op in ("capture", "cloud_mask", "orthorectify")]
    merge = Step("all", "mosaic", tuple(f"ortho{i}" for i in range(tiles)))
    return replace(job, steps=(*steps, merge, Step("out", "downlink", ("all",))))


def with_processors(fleet: Fleet, *names: str) -> Fleet:
    return replace(
        fleet, stations=tuple(replace(s, processors=2 * (s.name in names)) for s in fleet.stations)
    )


def behind_lines(backhaul_mbps: float) -> tuple[Fleet, ContactPlan]:
    """A fleet in which no satellite ever passes over a site, so that every product must cross the lines."""
    fleet = with_processors(small_ground(backhaul_mbps))
    stations = tuple(replace(s, lat=89.0) if s.control else s for s in fleet.stations)
    fleet = replace(fleet, satellites=fleet.satellites[20:], stations=stations)
    return fleet, ContactPlan(fleet)


def too_slow_in_orbit() -> Fleet:
    """A fleet in which only a station can orthorectify in time."""
    fleet = small_ground()
    ops = fleet.ops | {"orthorectify": replace(fleet.ops["orthorectify"], mb_per_s=0.02)}
    return replace(fleet, ops=ops, ground=replace(fleet.ground, speedup=1000))


def aggregator(plan: Plan) -> str:
    return plan.tasks[-1].node


def new_steps(plan: Plan) -> set[str]:
    return {task.op for task in plan.tasks if task.output.attempt == plan.revision}


def test_a_job_is_merged_on_the_ground_where_that_is_sooner() -> None:
    plan = Bench(small_ground()).admit(JOB)
    assert aggregator(plan) in plan.sites
    assert plan.delivery_s < Bench(small()).admit(JOB).delivery_s - 300


def test_a_job_is_merged_in_orbit_where_its_tiles_would_wait_for_slow_lines() -> None:
    plan = Bench(with_processors(small_ground(2), "mingenew")).admit(tiled("job", 8, hours=6))
    assert not small().is_station(aggregator(plan))


def test_a_station_that_keeps_no_products_sends_the_product_to_two_that_do() -> None:
    plan = Bench(with_processors(small_ground(), "punta-arenas")).admit(JOB)
    assert aggregator(plan) == "punta-arenas" and set(plan.sites) < set(small().sites)


def test_a_job_too_large_to_merge_on_a_satellite_is_merged_on_the_ground() -> None:
    def with_small_stores(fleet: Fleet) -> Bench:
        return Bench(replace(fleet, satellite=replace(fleet.satellite, storage_mb=16_000)))

    job = replace(mosaic("job", 12), deadline_s=6 * HOUR_S)
    assert isinstance(with_small_stores(small()).submit(job), Refusal)
    assert small().is_station(aggregator(with_small_stores(small_ground()).admit(job)))


@pytest.mark.parametrize("backhaul_mbps", [100, 1000, 10_000])
def test_many_jobs_and_their_repairs_overbook_no_line_and_no_processor(backhaul_mbps: float) -> None:
    bench, rng = Bench(small_ground(backhaul_mbps)), random.Random(3)
    jobs = [
        rng.choice((tiled, mosaic))(f"j{i}", rng.randint(1, 6), lon=rng.uniform(0, 40)) for i in range(14)
    ]
    plans = {job.key: bench.admit(job) for job in jobs}
    lost: set[str] = set()
    for now_s in range(900, 3600, 900):
        lost.add(rng.choice([aggregator(plan) for plan in plans.values()]))
        for job in jobs:
            if plans[job.key].delivery_s > now_s and lost & plans[job.key].nodes():
                plans[job.key] = bench.mend(job, plans[job.key], lost, now_s)
        bench.validator.check_shares()
    assert any(plan.revision > 1 and small().is_station(aggregator(plan)) for plan in plans.values())


@settings(deadline=None, max_examples=30)
@given(job=dags(), data=st.data())
def test_any_dag_is_planned_and_survives_the_loss_of_any_node(job: Job, data: st.DataObject) -> None:
    bench = Bench(small_ground())
    plan = bench.admit(job)
    lost = data.draw(st.sampled_from(sorted(plan.nodes())))
    bench.mend(job, plan, {lost}, data.draw(st.floats(0, 1)) * plan.delivery_s)
    bench.validator.check_shares()


def test_a_lost_station_s_steps_move_to_another_which_takes_the_tiles_that_are_already_down() -> None:
    bench = Bench(small_ground())
    plan = bench.admit(JOB)
    mended = bench.mend(JOB, plan, {aggregator(plan)}, plan.tasks[-1].start_s)
    assert small().is_station(aggregator(mended)) and "capture" not in new_steps(mended)
    new = [t for t in mended.transfers if t not in plan.transfers and t.output.step.startswith("ortho")]
    assert any(small().is_station(transfer.source) for transfer in new)


def test_the_steps_go_back_to_orbit_when_no_station_with_processors_is_left() -> None:
    bench = Bench(with_processors(small_ground(), "puertollano"))
    plan = bench.admit(JOB)
    mended = bench.mend(JOB, plan, {"puertollano"}, plan.tasks[-1].start_s)
    assert aggregator(plan) == "puertollano" and not small().is_station(aggregator(mended))


def test_a_lost_site_costs_only_another_copy_of_the_product() -> None:
    bench = Bench(small_ground())
    plan = bench.admit(JOB)
    mended = bench.mend(JOB, plan, {plan.sites[1]}, plan.delivery_s - 1)
    assert not new_steps(mended) and mended.sites[0] == plan.sites[0]
    assert mended.delivery_s < plan.delivery_s + 60


def test_a_tile_whose_satellite_is_lost_gets_a_second_holder_among_the_stations() -> None:
    """The tile lands at the station that merges it, and waits there for one that needs daylight."""
    bench, job = Bench(with_processors(small_ground(), "svalbard")), mosaic("job", 2)
    terms = {"cap0": {"lat": 76.0}, "cap1": {"min_sun_elevation_deg": 5.0}}
    job = replace(
        job, steps=tuple(replace(s, **terms.get(s.id, {})) for s in job.steps), deadline_s=12 * HOUR_S
    )
    plan = bench.admit(job)
    down = [t for t in plan.transfers if t.output.step[-1] == "0" and t.destination == "svalbard"]
    assert all(len(t.arrivals_s(small_ground())) == 1 for t in down)
    mended = bench.mend(job, plan, {down[0].source}, down[-1].arrival_s + 600)
    backups = [t for t in mended.transfers if t.source == "svalbard" and t.output.step[-1] == "0"]
    assert backups and backups[0].output in mended.protected and not new_steps(mended)


@pytest.mark.parametrize("backhaul_mbps", [0.001, 1], ids=["never", "late"])
def test_a_job_that_only_the_lines_hold_up_is_told_so(backhaul_mbps: float) -> None:
    answer = Bench(*behind_lines(backhaul_mbps)).submit(mosaic("job", 1))
    assert isinstance(answer, Refusal) and "the lines between stations" in answer.reason


def test_a_job_is_refused_while_only_one_site_could_keep_its_product() -> None:
    answer = Bench(small_ground()).submit(JOB, avoid=frozenset(small().sites[1:]))
    assert isinstance(answer, Refusal) and "sites" in answer.reason


def test_an_urgent_job_moves_jobs_that_are_merged_on_the_ground() -> None:
    crowd = Crowd(small_ground(), routine_jobs=48)
    on_ground = (key for key, plan in crowd.plans.items() if small().is_station(aggregator(plan)))
    crowd.survey = crowd.propose(replace(URGENT, moves=Movable(dict.fromkeys(on_ground, HOUR_S))))
    proposal = crowd.move(slack_s=8 * HOUR_S)
    assert any(small().is_station(aggregator(plan)) for plan in proposal.moved)
    crowd.check(proposal, 8 * HOUR_S)


def test_an_urgent_job_finds_time_on_lines_that_routine_jobs_have_filled() -> None:
    fleet, contacts = behind_lines(50)

    def urgent_delivery_s(policy: StationPolicy) -> float:
        bench = Bench(replace(fleet, policy=Policy(stations=policy)), contacts)
        for i in range(6):
            bench.admit(mosaic(f"job-{i}", 1, lon=-120, size_mb=6000))
        return bench.admit(replace(mosaic("urgent", 1, lon=-120, size_mb=700), priority="urgent")).delivery_s

    assert urgent_delivery_s(StationPolicy()) < urgent_delivery_s(StationPolicy(kept_line_share=0)) - 600


def test_a_repair_keeps_clear_of_the_time_that_lost_products_will_take_and_of_no_other() -> None:
    fleet, contacts = behind_lines(50)
    job, (period_s, kept_s) = mosaic("job", 1, lon=-120, size_mb=6000), fleet.kept_line_time_s(0.8)

    def slots_in_kept_time(span_s: tuple[float, float]) -> int:
        bench = Bench(fleet, contacts)
        plan = bench.admit(job)
        lost = {task.node for task in plan.tasks}
        request = PlanRequest(job, 1, 0, 12 * HOUR_S, frozenset(lost), bench.after_loss(plan, lost, 1))
        repair = bench.ask(replace(request, repair_share=0.8, repair_span_s=span_s))
        assert isinstance(repair, Plan)
        ways = ((it.source, *(hop.to for hop in it.route), it.route[-1]) for it in repair.transfers)
        slots = [hop for *_, sender, _, hop in ways if fleet.is_station(sender)]
        assert slots
        return sum((hop.end_s - 1) % period_s >= period_s - kept_s for hop in slots)

    assert slots_in_kept_time((0, 12 * HOUR_S)) == 0
    assert slots_in_kept_time((0, 60)) > 0 and slots_in_kept_time((11 * HOUR_S, 12 * HOUR_S)) > 0


def test_a_job_leaves_a_line_that_others_have_booked_to_those_who_gain_more_from_it() -> None:
    def merged_on_the_ground(policy: StationPolicy) -> int:
        bench = Bench(replace(with_processors(small_ground(200), "mingenew"), policy=Policy(stations=policy)))
        plans = [bench.admit(tiled(f"job-{i}", 4, lon=25.0 * i - 150)) for i in range(12)]
        return sum(aggregator(plan) == "mingenew" for plan in plans)

    assert 0 < merged_on_the_ground(StationPolicy()) < merged_on_the_ground(StationPolicy(line_time=0))


@pytest.mark.parametrize(
    "size_mb", [600, 3000, 9000], ids=["hours in orbit", "days in orbit", "a large tile"]
)
@pytest.mark.parametrize("tiles", [1, 4])
def test_a_step_that_only_a_station_can_run_in_time_is_admitted(size_mb: float, tiles: int) -> None:
    fleet = too_slow_in_orbit()
    for lon in range(-170, 180, 90):
        plan = Bench(fleet).admit(tiled("a", tiles, lon=lon, size_mb=size_mb))
        assert all(fleet.is_station(task.node) for task in plan.tasks if task.op == "orthorectify")


def test_a_job_is_admitted_if_its_tiles_reach_a_station_in_time_only_by_distant_relays() -> None:
    Bench(too_slow_in_orbit()).admit(tiled("a", 4, lat=0, lon=-80, hours=0.75))
