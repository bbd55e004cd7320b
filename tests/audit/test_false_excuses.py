"""Doctored records that `overfly check` must fail. Each is first seen to fail without its false excuse."""

from pathlib import Path

import pytest

from overfly.audit.verdict import Rule
from overfly.model.events.failures import PlanBroken
from overfly.simulation.noise import Noise
from overfly.workloads.workload import Submission
from tests.audit.records import CAMERA, SPARE, TARGET_LON, WORKER, Draft
from tests.audit.test_feasibility import blame, make_late
from tests.simulation.stage import SUBMITTED_S, chain
from tests.swarm.removing import OBJECT_STORE
from tests.swarm.trial import Trial


@pytest.fixture
def draft(tmp_path: Path) -> Draft:
    return Draft(tmp_path)


@pytest.mark.parametrize("asker", [SPARE, "gamma"], ids=["a satellite", "a site"])
def test_a_removal_that_nobody_ordered_excuses_no_lost_product(draft: Draft, asker: str) -> None:
    draft.piece(700, "alpha", "released", "mask")
    draft.piece(700, "beta", "released", "mask")
    draft.call(800, "product", 410)
    assert not draft.verdict().ok
    draft.log(690, asker, "removal_asked", jobs=["j"])
    assert not draft.verdict().ok


def test_a_bystander_s_overrun_after_the_delivery_excuses_no_setback(draft: Draft) -> None:
    blame(draft, 120, WORKER, "plan_broken")
    assert set(draft.verdict().counts) == {Rule.SET_BACK}
    draft.log(590, SPARE, "failure", kind="overrun", about=[SPARE], jobs=[], lag_s=2)
    assert not draft.verdict().ok


@pytest.mark.parametrize(("lag_s", "is_excused"), [(2, False), (5000, True)])
def test_an_overrun_excuses_a_late_client_only_as_far_as_its_lag_goes(
    draft: Draft, lag_s: float, is_excused: bool
) -> None:
    draft.workload.append({"at": 20, "job": {**draft.job, "key": "k"}})
    draft.call(5020, "submit", 409, key="k", reason="refused: no access in time")
    assert Rule.CLIENTS in draft.verdict().counts
    draft.log(5020, SPARE, "failure", kind="overrun", about=[SPARE], jobs=[], lag_s=lag_s)
    assert (Rule.CLIENTS not in draft.verdict().counts) == is_excused


def test_an_overrun_without_a_lag_does_not_excuse_an_hour(draft: Draft) -> None:
    make_late(draft)
    draft.postpone(322, 3600)
    assert set(draft.verdict().counts) == {Rule.LATE}
    draft.log(90, CAMERA, "failure", kind="overrun", about=[CAMERA], jobs=[], lag_s=0)
    assert not draft.verdict().ok


def add_a_job_of_one_megabyte(draft: Draft) -> None:
    """The job `tiny` relies on `SPARE`, has its capture on `CAMERA`, and is cancelled."""
    capture = draft.job["steps"][0] | {"lon": TARGET_LON - 2.637, "size_mb": 1}
    steps = [capture, {"id": "out", "op": "downlink", "inputs": ["cap"]}]
    draft.workload.append({"at": 12, "job": {"key": "tiny", "steps": steps}})
    draft.call(12, "submit", 201, key="tiny", status="accepted")
    draft.call(260, "cancel", 200, key="tiny", status="cancelled")
    piece = {"step": "cap", "attempt": 1, "offset_mb": 0, "size_mb": 1}
    for time_s, node, event, fields in (
        (12.5, "alpha", "booked", {"nodes": [CAMERA, SPARE, "alpha"]}),
        (12.5, "alpha", "planned", {"ms": 1}),
        (83, CAMERA, "ordered", {}),
        (115, CAMERA, "stored", piece | {"from": None}),
        (260.5, "alpha", "cancelled", {}),
        (340, CAMERA, "released", piece),
    ):
        draft.log(time_s, node, event, job="tiny", **fields)
    draft.events.insert(0, draft.event("captured") | {"job": "tiny", "start": 100.0, "t": 115})
    draft.summary |= {"jobs": 2, "admitted": 2, "wait_p95_s": None, "wait_p99_s": None}


def test_one_megabyte_takes_no_room_in_a_store_with_gigabytes_free(draft: Draft) -> None:
    add_a_job_of_one_megabyte(draft)
    draft.fault(30, "blackout", SPARE, 10)
    make_late(draft)
    assert set(draft.verdict().counts) == {Rule.LATE}
    draft.log(125, "alpha", "failure", kind="room_taken", about=[SPARE], jobs=["j"], store=CAMERA, by="tiny")
    assert not draft.verdict().ok


def test_a_denial_of_the_gap_between_two_passes_excuses_nothing(draft: Draft) -> None:
    make_late(draft)
    booked = draft.event("booked")
    booked["spans"] = {node: [10, 330] for node in booked["nodes"]}
    draft.log(40, "alpha", "passes_denied", station="alpha", from_s=230, until_s=260)
    assert set(draft.verdict().counts) == {Rule.LATE}
    blame(draft, 45, "alpha", "pass_denied")
    draft.event("failure")["lost"] = [{"nodes": [WORKER, "alpha"], "start_s": 230, "end_s": 260}]
    assert not draft.verdict().ok


def test_a_failure_that_names_the_whole_fleet_excuses_nothing(draft: Draft) -> None:
    make_late(draft)
    draft.fault(20, "blackout", CAMERA, 20)
    assert set(draft.verdict().counts) == {Rule.LATE}
    everyone = [*(f"e-{number:03}" for number in range(24)), "alpha", "beta", "gamma"]
    draft.log(60, "alpha", "failure", kind="plan_broken", about=everyone, jobs=["j"])
    assert not draft.verdict().ok


@pytest.mark.parametrize("is_triggered", [True, False])
def test_noise_that_touches_no_message_excuses_no_false_blame(tmp_path: Path, is_triggered: bool) -> None:
    noise = Noise(0, 0, 0, 0, until_s=0) if is_triggered else None
    trial = Trial(tmp_path, "five-sites", [Submission(SUBMITTED_S, chain(not_before_s=3000))], noise=noise)
    trial.run(SUBMITTED_S + 300)
    healthy = trial.plan("a").tasks[0].node
    trial.world.machines[trial.leader()].log(PlanBroken([healthy], ["a"]))
    problems = trial.judge().problems
    assert problems


@pytest.mark.parametrize(("faulty", "is_cause"), [(CAMERA, True), (SPARE, False), ("gamma", False)])
def test_a_fault_elsewhere_excuses_no_setback_of_a_punctual_job(
    draft: Draft, faulty: str, is_cause: bool
) -> None:
    draft.fault(20, "blackout", faulty, 20)
    blame(draft, 60, faulty, "plan_broken")
    draft.passes() if is_cause else draft.breaks(Rule.SET_BACK, "though no fault had touched it")


def test_a_later_fault_excuses_no_earlier_setback(draft: Draft) -> None:
    blame(draft, 60, CAMERA, "plan_broken")
    draft.fault(250, "blackout", CAMERA, 20)
    draft.breaks(Rule.SET_BACK, "though no fault had touched it")


@pytest.mark.parametrize("cause", ["overrun", "fault"])
def test_nothing_in_orbit_excuses_an_hour_on_the_ground(draft: Draft, cause: str) -> None:
    draft.job["deadline_s"], draft.summary["late"] = 2000, 1
    draft.postpone(322, 3600)
    if cause == "overrun":
        draft.log(90, CAMERA, "failure", kind="overrun", about=[CAMERA], jobs=["j"], lag_s=5)
    else:
        draft.fault(20, "blackout", CAMERA, 20)
        blame(draft, 60, CAMERA)
    draft.breaks(Rule.LATE, "no failure event excuses it")
    draft.job["deadline_s"] = 300
    draft.passes()


@pytest.mark.parametrize("kind", ["noise", "lag", "shard"])
@pytest.mark.parametrize("has_failed", [False, True])
def test_a_lag_or_a_lost_shard_excuses_no_failed_job(draft: Draft, kind: str, has_failed: bool) -> None:
    make_late(draft)
    if has_failed:
        draft.drop("delivered")
        del draft.history[2:]
        draft.log(325, "alpha", "failed", job="j", reason="no new plan could be found")
    draft.log(20, "alpha", "disturbance", kind=kind, nodes=["alpha"], for_s=20)
    blame(draft, 60, "alpha")
    counts = draft.verdict().counts
    assert counts[Rule.LATE] + counts[Rule.FAILED] == (has_failed and kind != "noise")


def test_an_admission_is_in_doubt_only_after_a_fault_of_a_site_that_it_names(draft: Draft) -> None:
    blame(draft, 10.5, "gamma", "admission_in_doubt")
    draft.breaks(Rule.SET_BACK, "admission_in_doubt")
    draft.fault(1, "pause", "gamma", 2)
    draft.passes()
    make_late(draft)
    draft.breaks(Rule.LATE, "admission_in_doubt")


def test_only_a_client_s_fetch_shows_that_the_object_store_has_a_product(draft: Draft) -> None:
    draft.fleet += f"[overfly]\n{OBJECT_STORE}\n"
    sha256 = draft.event("delivered")["sha256"]
    draft.log(490, "alpha", "uploaded", job="j", sha256=sha256)
    for site in ("alpha", "beta"):
        draft.piece(500, site, "released", "mask")
    draft.breaks(Rule.GROUND_COPIES, "never fetched from it")
    draft.call(610, "product", 200, sha256=sha256)
    draft.passes()
    del draft.event("uploaded")["sha256"]
    draft.breaks(Rule.GROUND_COPIES, "is released by")


def test_a_fault_that_is_over_sets_a_job_back_only_if_word_of_it_comes_after_the_plan(draft: Draft) -> None:
    draft.fault(1, "blackout", CAMERA, 2)
    draft.log(60, "alpha", "failure", kind="node_down", about=[CAMERA], jobs=[])
    blame(draft, 60, CAMERA, "plan_broken")
    draft.passes()
    draft.event("failure")["t"] = 5
    draft.breaks(Rule.SET_BACK, "though no fault had touched it")


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_failure_in_orbit_that_names_a_healthy_bystander_excuses_nothing(
    tmp_path: Path, is_triggered: bool
) -> None:
    make_late(draft := Draft(tmp_path))
    draft.fault(20, "blackout", CAMERA, 20)
    blame(draft, 60, CAMERA)
    draft.passes()
    draft.event("failure")["about"] += ["gamma" if is_triggered else "e-012"]
    verdict = draft.verdict()
    assert not verdict.ok


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_short_overrun_excuses_no_fault_that_lasts_an_hour_too_long(
    tmp_path: Path, is_triggered: bool
) -> None:
    (draft := Draft(tmp_path)).fault(20, "blackout", SPARE, 3620)
    draft.faults[0]["for_s"] = 20
    draft.call(9000, "status", 200, status="delivered")
    if is_triggered:
        draft.log(50, CAMERA, "failure", kind="overrun", about=[CAMERA], jobs=[], lag_s=0.001)
    verdict = draft.verdict()
    assert Rule.FAULTS in verdict.counts
