"""Valid jobs and fleets at the edge of what numbers can hold."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.audit.check import check
from overfly.contacts.plan import ContactPlan
from overfly.model.jobs.job_format import MAX_STEPS
from overfly.model.jobs.refusals import Refusal
from overfly.simulation.run import simulate
from overfly.workloads.faults import Fault
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, write_workload
from tests.fleets import kestrel, small
from tests.planning.bench import Bench, tiled
from tests.simulation.stage import Stage, chain, job
from tests.swarm.fleets import SHAPES


def test_the_smallest_capture_is_delivered(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(size_mb=5e-324), job("raw", ("cap", "capture"), size_mb=5e-324))
    stage.keeps_every_promise()
    assert {event["job"] for event in stage.all("delivered")} == {"a", "raw"}


def test_the_longest_chain_of_shrinking_steps_is_delivered(tmp_path: Path) -> None:
    changes = [(f"s{i + 1}", "change", f"s{i}") for i in range(498)]
    stage = Stage(tmp_path, job("a", ("s0", "capture"), *changes, deadline_s=43200))
    stage.keeps_every_promise()
    assert stage.all("delivered")


@pytest.mark.parametrize("ratio", [1e10, 1e300])
def test_outputs_that_grow_without_bound_are_refused(ratio: float) -> None:
    ops = {name: replace(cost, output_ratio=ratio) for name, cost in small().ops.items()}
    answer = Bench(replace(small(), ops=ops)).submit(tiled("a", 1))
    assert isinstance(answer, Refusal) and "storage" in answer.reason


def test_a_job_of_millions_of_pieces_is_refused() -> None:
    answer = Bench(replace(small(), settings=replace(small().settings, piece_mb=0.001))).submit(tiled("a", 1))
    assert isinstance(answer, Refusal) and "`piece_mb` of 0.001" in answer.reason


def test_a_dense_fleet_without_terminals_serves_a_job_by_passes_alone() -> None:
    fleet = replace(kestrel(), crosslink=replace(kestrel().crosslink, terminals=0))
    plan = Bench(fleet, ContactPlan(fleet)).admit(tiled("a", 2, hours=6))
    assert all(fleet.is_station(hop.to) for transfer in plan.transfers for hop in transfer.route)


def test_a_run_waits_for_a_job_that_starts_over_twelve_hours_after_its_submission(tmp_path: Path) -> None:
    scenario = Scenario(tmp_path / "fleet.toml", tmp_path / "workload.jsonl", None, tmp_path / "record")
    scenario.fleet_path.write_text(SHAPES["five-sites"].text())
    invalid = chain("b", not_before_s=86400, deadline_s=-1)
    write_workload(scenario.workload_path, [Submission(5, chain(not_before_s=50000)), Submission(9, invalid)])
    assert simulate(scenario, seed=0).delivered == 1
    assert check(scenario.out).violations == []


def test_the_longest_chain_costs_a_repair_and_not_the_leader_when_its_satellite_is_lost(
    tmp_path: Path,
) -> None:
    steps = [("s0", "capture"), *((f"s{i}", "mosaic", f"s{i - 1}") for i in range(1, MAX_STEPS - 1))]
    stage = Stage(tmp_path, job("a", *steps, size_mb=100), shape="sparse")
    stage.until("booked")
    capture = stage.plan("a").tasks[0]
    stage.inject(Fault(capture.start_s - 5, "dropout", capture.node, for_s=3000))
    stage.keeps_every_promise()
    assert stage.all("replanned")


@pytest.mark.parametrize("lacking", ["the operation", "a second scene"])
def test_a_repeat_is_known_by_a_fleet_that_can_no_longer_do_its_job(tmp_path: Path, lacking: str) -> None:
    """A backup may be restored into a fleet with other operations or imagery."""
    old = job("a", ("cap", "capture"), ("diff", "change", "cap"))
    stage = Stage(tmp_path, old)
    stage.until("delivered")
    service = stage.world.machines[site := stage.leader()].core.service
    if lacking == "the operation":
        service.fleet = replace(service.fleet, ops={"mosaic": service.fleet.ops["mosaic"]})
    else:
        service.fleet = replace(service.fleet, scenes=("one.tif",))
    again = [old, old | {"key": "b"}, old | {"deadline_s": 9000}]
    assert [stage.ask(site, "submit", raw["key"], raw).code for raw in again] == [200, 422, 422]
