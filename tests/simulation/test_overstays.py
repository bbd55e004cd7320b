"""Room is booked for as long as a plan uses it. A job that a fault keeps there for longer displaces the next."""

from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.audit.context import Audit
from overfly.audit.feasibility import explained
from overfly.audit.record import read_record
from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.model.fleets.variation import EXACT, Variation
from tests.simulation.stage import Stage, chain, job
from tests.simulation.test_capture_terms import asking
from tests.simulation.test_untouched_jobs import Timed, below
from tests.swarm.fleets import ALL_SHAPES
from tests.swarm.jobs import Json

HOUR_S = 3600


def waiting(key: str) -> Json:
    """Its outputs are small. If it loses its second capture, the first waits for hours."""
    steps = ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far")
    waits = job(key, *steps, lon=100, size_mb=380, deadline_s=40_000)
    waits["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T01:00:00Z"]}
    waits["steps"][1] |= below("tight", "s-003", 2500) | {"size_mb": 20, "max_off_nadir_deg": 8}
    return waits


def in_turn(folder: Path, variation: Variation = EXACT, size_mb: float = 3200) -> tuple[Stage, str]:
    """Job b books nearly all of a store, for hours after three other jobs should have left. Return it too."""
    earlier = [(200 + 20 * i, waiting(f"a{i}")) for i in range(3)]
    rehearsal = Timed(folder / "rehearsal", "tight", earlier)
    rehearsal.run(290)
    store, start_s = rehearsal.plan("a0").tasks[0].node, rehearsal.plan("a2").delivery_s + 2 * HOUR_S
    later = job("b", ("cap", "capture"), size_mb=size_mb, not_before_s=start_s - 300, deadline_s=40_000)
    jobs = [*earlier, (300, asking(later, **below("tight", store, start_s + 60)))]
    stage = Timed(folder / "run", "tight", jobs, variation=variation)
    stage.run(350)
    assert stage.plan("b").tasks[0].node == store
    return stage, store


def has_a_true_cause(folder: Path) -> bool:
    """Whether the check accepts a `room_taken` that names job b for the data of job a0."""
    audit = Audit(read_record(folder / "run" / "record"))
    audit.setbacks["b"] = [failure for failure in audit.setbacks["b"] if failure.by == "a0"]
    return explained(audit, audit.job_logs["b"])


def test_without_a_fault_jobs_use_the_same_room_one_after_another(tmp_path: Path) -> None:
    stage, store = in_turn(tmp_path)
    assert stage.keeps_every_promise().figures["delivered"] == 4
    assert stage.all("captured", job="b", node=store) and not stage.all("failure")


@pytest.mark.parametrize("restarts", ["nobody", "leader", "store"])
def test_a_late_job_keeps_its_data_and_the_job_that_needs_its_room_is_named_and_moved_in_time(
    tmp_path: Path, restarts: str
) -> None:
    # Under a new leader one of the three jobs leaves the store, which is then too small only for a larger job.
    stage, store = in_turn(tmp_path, size_mb=3500 if restarts == "leader" else 3200)
    far = next(task for task in stage.plan("a0").tasks if task.output.step == "far")
    stage.run(far.start_s - 1 - stage.now_s)
    stage.strike("dropout", far.node, for_s=HOUR_S)
    stage.until("replanned")
    if restarts != "nobody":
        stage.strike("reboot", store if restarts == "store" else stage.leader(), for_s=60)
    assert stage.keeps_every_promise().figures["delivered"] == 4
    taken = stage.all("failure", kind="room_taken", jobs=["b"], store=store)
    assert taken and all(far.node in event["about"] for event in taken)
    assert not stage.all("failure", kind="store_full") and stage.all("captured", job="b")[0]["node"] != store


def test_a_review_that_rests_after_each_store_still_moves_the_job_in_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.ground.sequencer.stores.overstays._JOBS_IN_A_TURN", 0)
    test_a_late_job_keeps_its_data_and_the_job_that_needs_its_room_is_named_and_moved_in_time(
        tmp_path, "nobody"
    )


def test_room_that_slow_steps_keep_taken_is_blamed_on_their_node(tmp_path: Path) -> None:
    stage, _ = in_turn(tmp_path, Variation(1, step_time=(1000, 1000)))
    stage.judge()  # The swarm's bound on repairs is not made for steps that take hours longer than planned.
    assert not check(tmp_path / "run" / "record").violations
    assert has_a_true_cause(tmp_path) and stage.all("delivered", job="b")
    assert not stage.all("failure", kind="store_full")


def test_room_that_stays_taken_since_word_of_an_end_is_lost_is_blamed_on_its_carriers(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    at_once = ALL_SHAPES["tight"]._replace(tables="\n[policy.transfers]\nfar_ahead_s = 100_000\n")
    monkeypatch.setitem(ALL_SHAPES, "tight", at_once)
    stage, store = in_turn(tmp_path, size_mb=3580)
    ended_s = stage.until("delivered", job="a0")["t"]
    while len({event["job"] for event in stage.all("delivered")}) < 2:
        stage.until("delivered")
    others = (name for name in stage.world.fleet.names if name != store)
    stage.strike("blackout", *others, for_s=stage.plan("b").tasks[0].end_s + 60 - stage.now_s)
    stage.keeps_every_promise()
    assert stage.all("failure", kind="store_full", node=store) and has_a_true_cause(tmp_path)
    (taken,) = stage.all("failure", kind="room_taken", node=store, by="a0")
    word = Router(stage.world.fleet, ContactPlan(stage.world.fleet)).to_satellite(store, ended_s)
    assert {word.station, *(hop.to for hop in word.route)} <= set(taken["about"])


def test_the_record_shows_the_room_that_is_booked_for_outputs_that_tend_to_be_larger(tmp_path: Path) -> None:
    """The check would otherwise find room in a store that plans have filled."""
    jobs = [chain(f"j{i}", size_mb=200, lon=-170 + 29 * i % 340) for i in range(12)]
    stage = Stage(tmp_path, *jobs, gap_s=900, variation=Variation(1, output_size=(1.5, 1.5)))
    stage.run(9500)
    logged_mb = stage.until("booked", job="j11")["room_mb"]
    plan, fleet = stage.plan("j11"), stage.world.fleet
    node = plan.tasks[-1].node
    reserved = stage.ground_control.sequencer.committer.ledger.describe(plan.reservations)
    share = sum(one.share for one in reserved if one.resource == f"{node}/store/0")
    assert share * fleet.plannable_storage_mb(node) > plan.room_mb(fleet)[node] + 10
    assert logged_mb[node] == pytest.approx(share * fleet.plannable_storage_mb(node), abs=1)
