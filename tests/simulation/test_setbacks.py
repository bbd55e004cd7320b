"""Promise 5: a failure event names a job when a fault sets it back, and at no other time."""

from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest

from overfly.ground.network.messages import Arrival, StationReport
from overfly.ground.records.writer import FencedWriter
from overfly.ground.shard.runner import JobRunner
from overfly.model.jobs.job import Answer, Delivery
from overfly.runs.calls import Call
from tests.simulation.stage import STEP_S, SUBMITTED_S, Stage, chain, job
from tests.swarm import seeds
from tests.swarm.jobs import Json
from tests.swarm.trial import Event


def naming(stage: Stage, key: str = "a") -> list[Event]:
    return [event for event in stage.all("failure") if key in event["jobs"]]


def test_a_late_job_is_named_when_it_is_set_back_and_not_when_it_ends(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=700))
    lost = stage.until("captured")["node"]
    stage.strike("dropout", lost)
    assert stage.keeps_every_promise().figures["late"] == 1
    assert lost in naming(stage)[0]["about"]
    assert naming(stage)[-1]["t"] <= stage.all("replanned")[-1]["t"]


@pytest.fixture
def plain_clients() -> Iterator[None]:
    with seeds.plain_clients():
        yield


@pytest.mark.usefixtures("plain_clients")
@pytest.mark.parametrize(("deadline_s", "is_at_risk"), [(3000, True), (20_000, False)])
def test_trouble_before_admission_is_logged_at_admission_if_the_plan_does_not_make_up_for_it(
    tmp_path: Path, deadline_s: float, is_at_risk: bool
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=deadline_s))
    stage.run(SUBMITTED_S - 10)
    leader = stage.leader()
    stage.strike("reboot", leader, for_s=300)
    booked = stage.until("booked")
    assert stage.keeps_every_promise().figures["late"] == 0
    entries = [(event["kind"], event["t"], leader in event["about"]) for event in naming(stage)]
    assert entries == [("admission_in_doubt", booked["t"], True)] * is_at_risk


def test_a_job_whose_client_never_waited_is_not_named_for_trouble_before_it(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=1500))
    stage.run(20)
    stage.strike("reboot", stage.world.fleet.sites[-1], for_s=20)
    stage.until("booked")
    assert not stage.all("failure", kind="admission_held_up")


def after_a_short_reboot(
    folder: Path, deadline_s: float, after_s: float, waited_s: float | None = None
) -> Stage:
    """Submit a job `after_s` after a site that does not lead was killed, long into the run."""
    stage = Stage(folder, chain("first"))
    stage.run(10_000)
    stage.strike("reboot", stage.world.fleet.sites[-1], for_s=20)
    stage.run(after_s)
    assert submit(stage, chain(deadline_s=deadline_s), waited_s).code == 201
    return stage


def submit(stage: Stage, job: Json, waited_s: float | None) -> Answer:
    """Make one try, whose client says that it has waited for so many mission seconds."""
    waited_wall_s = None if waited_s is None else waited_s / stage.world.timeline.speed
    answer = stage.world.call(stage.leader(), Call("submit", job["key"], job, waited_wall_s=waited_wall_s))
    while not answer.done:
        stage.run(1)
    return answer.result()


@pytest.mark.parametrize(("after_s", "is_at_risk"), [(100, False), (1500, True)])
def test_a_client_cannot_have_waited_since_long_before_the_trouble_began(
    tmp_path: Path, after_s: float, is_at_risk: bool
) -> None:
    stage = after_a_short_reboot(tmp_path, 2500, after_s)
    assert bool(naming(stage)) == is_at_risk
    assert after_s < stage.shard.jobs.controllers["a"].live.unseen_s < after_s + 700


def test_a_job_with_little_time_to_spare_is_not_named_for_a_wait_that_it_never_had(tmp_path: Path) -> None:
    assert not naming(after_a_short_reboot(tmp_path, 2500, 1500, waited_s=0))


def test_a_job_is_named_for_a_wait_that_its_client_says_it_had(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=3000))
    stage.run(SUBMITTED_S - 10)
    stage.strike("reboot", *stage.world.fleet.sites, for_s=3000)
    booked = stage.until("booked")
    assert [(event["kind"], event["t"]) for event in naming(stage)] == [("admission_held_up", booked["t"])]
    controller = stage.shard.jobs.controllers["a"]
    assert controller.record.start_s - controller.live.unseen_s == pytest.approx(SUBMITTED_S, abs=2)
    assert stage.keeps_every_promise().figures["late"] == 1


def test_a_wait_that_no_fault_explains_only_shortens_the_deadline(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.run(10_000)
    assert submit(stage, chain(deadline_s=9000), waited_s=8900).is_refusal
    sent_s = stage.now_s
    record = submit(stage, chain(deadline_s=9000, not_before_s=600), waited_s=3000).record
    assert (record.submitted_s, record.start_s) == pytest.approx((sent_s, sent_s), abs=2)
    assert record.expected_s < sent_s - 3000 + 600 + 9000 and not naming(stage)


def test_a_job_whose_wait_has_used_up_its_deadline_is_refused_for_that(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("first"))
    stage.run(10_000)
    assert (
        "its deadline has passed while it waited"
        in submit(stage, chain(deadline_s=6000), waited_s=7000).reason
    )


def test_a_claim_to_have_waited_since_before_a_fault_is_not_put_down_to_it(tmp_path: Path) -> None:
    stage = after_a_short_reboot(tmp_path, 20_000, 100, waited_s=0)
    assert submit(stage, chain("liar", deadline_s=9000), waited_s=8900).is_refusal


def test_a_station_that_serves_no_clients_holds_up_no_admission(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=1500), shape="dense")
    fleet = stage.world.fleet
    stage.run(20)
    stage.strike("reboot", next(s.name for s in fleet.stations if s.name not in fleet.sites), for_s=20)
    stage.until("booked")
    assert not stage.all("failure", kind="admission_held_up")


@pytest.mark.usefixtures("plain_clients")
def test_a_job_that_is_held_up_before_admission_and_again_by_all_sites_is_named_for_both(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=3000))
    stage.run(SUBMITTED_S - 10)
    stage.strike("reboot", stage.leader(), for_s=300)
    stage.until("booked")
    stage.run(200)  # Faults on one node may not overlap.
    stage.strike("pause", *stage.world.fleet.sites, for_s=7200)
    assert stage.keeps_every_promise().figures["late"] == 1
    first, *_, last = naming(stage)
    assert first["kind"] == "admission_in_doubt" != last["kind"]
    assert set(last["about"]) & set(stage.world.fleet.sites)
    assert stage.record("a").setback.startswith(f"{last['kind']} about")


def test_a_product_that_waits_for_a_leader_is_logged_before_its_deadline(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=3000))
    stage.until("computed", step="ortho")
    landings = {transfer.destination for transfer in stage.plan("a").transfers}
    stopped = [site for site in stage.world.fleet.sites if site not in landings][:3]
    stage.strike("pause", *stopped, for_s=7200)
    assert stage.keeps_every_promise().figures["late"] == 1
    first = naming(stage)[0]
    assert first["kind"] == "delivery_held_up"
    assert first["t"] < stage.record("a").due_s
    assert set(stopped) <= set(first["about"])


def test_a_satellite_logs_a_step_that_a_pause_has_suspended(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    worker = stage.until("captured")["node"]
    stage.run(30)
    stage.strike("pause", worker, for_s=20)
    failure = stage.until("failure", kind="step_suspended")
    assert (failure["about"], failure["jobs"]) == ([worker], ["a"])


def test_a_satellite_logs_a_step_whose_slot_it_has_slept_through(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    step = stage.plan("a").tasks[-1]
    stage.world.timeline.run_until(step.start_s - 0.2)
    stage.strike("pause", step.node, for_s=100)
    failure = stage.until("failure", kind="step_suspended")
    assert (failure["about"], failure["jobs"], failure["step"]) == ([step.node], ["a"], "ortho")


def test_a_submission_that_a_short_partition_has_lost_keeps_its_first_time(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("other"))
    stage.until("booked")
    site, sent_s = next(site for site in stage.world.fleet.sites if site != stage.leader()), stage.now_s + 1
    stage.isolate(site, for_s=20)
    stage.run(1)
    assert stage.ask(site, "submit", "a", chain()).code == 201
    assert stage.record("a").start_s == pytest.approx(sent_s, abs=1)


def test_both_ends_are_named_for_a_submission_that_a_short_partition_has_held_up(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("other"))
    stage.until("booked")
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    stage.isolate(site, for_s=20)
    stage.run(1)
    held_up = stage.world.call(site, Call("submit", "a", chain(deadline_s=3000)))
    stage.run(30)
    assert stage.ask(stage.leader(), "submit", "hopeless", chain("hopeless", deadline_s=1)).code == 409
    stage.run(300)
    assert held_up.result().code == 503
    assert stage.ask(stage.leader(), "submit", "a", chain(deadline_s=3000)).code == 201
    assert {site, stage.leader()} <= set(naming(stage)[0]["about"])


@pytest.mark.parametrize("kind", ["pause", "reboot"])
def test_no_client_sees_a_late_delivery_before_its_failure_is_logged(tmp_path: Path, kind: str) -> None:
    stage = Stage(tmp_path, chain(deadline_s=700), shape="dense")
    stage.until("saved")
    while not stage.record("a").ended:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
    assert not stage.all("delivered")
    leader, *others = stage.world.fleet.sites
    stage.strike("pause", *others, for_s=900)
    stage.strike(kind, leader, for_s=1500 if kind == "pause" else 890)
    stage.run(900)
    while stage.ask(others[0], "status", "a").code != 200:
        stage.run(5)
    assert stage.now_s > stage.record("a").due_s
    assert any(leader in event["about"] for event in naming(stage))
    assert stage.keeps_every_promise().figures["late"] == 1


def test_a_new_leader_frees_no_data_of_a_job_before_it_has_logged_its_end(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, tell = Stage(tmp_path, chain(), shape="dense"), JobRunner.tell_in_turns
    stage.until("saved")
    while not stage.record("a").ended:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
    assert not stage.all("delivered")

    def tell_late(jobs: JobRunner, *news: Any) -> None:
        """As if thousands of other jobs had their turns first."""
        stage.world.timeline.after(3600, lambda: tell(jobs, *news))

    monkeypatch.setattr(JobRunner, "tell_in_turns", tell_late)
    stage.strike("reboot", stage.leader(), for_s=300)
    elected_s, logged_s = stage.until("elected")["t"], stage.until("delivered")["t"]
    assert not [e for e in stage.all("released", step="ortho") if elected_s < e["t"] < logged_s]
    stage.keeps_every_promise()


def test_word_from_a_product_site_that_was_overtaken_does_not_hold_up_a_delivery(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    stage.until("booked")
    leader, product = stage.world.machines[stage.leader()].core, stage.plan("a").tasks[-1].output
    whole = Arrival(product, (0, 1), 2, Delivery("ortho", {"ortho": 1}, "", 1))
    first, second = stage.world.fleet.sites[:2]
    stage.report(StationReport(first, "a", stage.now_s, (whole,)))
    leader.handle(StationReport(first, "a", stage.now_s - 0.1, (Arrival(product, (0,), 2, None),)))
    stage.report(StationReport(second, "a", stage.now_s, (whole,)))
    stage.run(5)
    assert stage.record("a").ended


def test_a_new_leader_does_not_name_a_job_whose_delivery_was_logged_long_ago(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    with monkeypatch.context() as patch:
        # The job stays among the live ones after its end, as one does whose pieces are still under way.
        patch.setattr(FencedWriter, "close", lambda writer, remaining: writer.mark_logged(remaining.owner))
        stage.until("delivered")
        stage.run(10)
    stage.strike("reboot", stage.leader(), for_s=300)
    stage.until("delivered")
    assert naming(stage) == []


def test_a_leader_that_was_briefly_cut_off_from_a_landing_is_named(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    plan, leader = stage.plan("a"), stage.leader()
    assert leader not in {transfer.destination for transfer in plan.transfers}
    stage.run(plan.delivery_s - stage.now_s - 15)
    stage.isolate(leader, for_s=100)  # Too short for any station to count as silent.
    assert leader in stage.until("failure", jobs=["a"])["about"]


def test_a_repair_keeps_the_slots_of_pieces_that_a_radio_has_queued(tmp_path: Path) -> None:
    """They cannot be called back. In slots that were given away, they would hold up a job that no fault touched."""
    stage = Stage(
        tmp_path, job("a", ("cap", "capture"), size_mb=3000, lon=20, deadline_s=30_000), shape="slow"
    )
    stage.until("captured")
    old = stage.plan("a")
    last = max(old.transfers, key=lambda transfer: transfer.route[0].start_s - transfer.route[0].opens_s)
    stage.run(max(1, last.route[0].opens_s + 1 - stage.now_s))
    stage.strike("dropout", last.route[1].to, for_s=9000)
    stage.until("replanned")
    new, slot_s = stage.plan("a"), int(last.route[0].start_s)
    assert last not in new.transfers and new.command_routes[last.source].route[-1].end_s < slot_s
    describe = stage.ground_control.sequencer.committer.ledger.describe
    slots = {r for r in describe(old.reservations) if r.start_s == slot_s and r.purpose == "transmit"}
    assert slots and slots <= set(describe(new.reservations))


def test_a_relay_names_a_job_whose_piece_comes_for_a_contact_that_has_failed_already(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    hops = pairwise(stage.plan("a").transfers[0].route)
    *_, (before, last) = ((hop, onward) for hop, onward in hops if onward.opens_s + 1 < hop.start_s)
    stage.run(max(last.opens_s + 1, stage.plan("a").tasks[-1].end_s - 5) - stage.now_s)
    assert stage.now_s < before.start_s
    stage.strike("blackout", last.to, for_s=1)
    failure = stage.until("failure", node=before.to, jobs=["a"])
    assert failure["about"] == [last.to, before.to]


def test_a_satellite_that_restarts_with_an_unsent_product_names_its_job_though_no_site_leads(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=3000))
    maker = stage.until("computed", step="ortho")["node"]
    stage.strike("reboot", maker, for_s=100)
    stage.strike("reboot", *stage.world.fleet.sites[:3], for_s=9000)
    started = stage.until("started", node=maker)
    entries = [(event["kind"], event["t"], event["about"]) for event in naming(stage)]
    assert entries == [("transfer_lost", started["t"], [maker])]
    assert stage.keeps_every_promise().figures["late"] == 1


@pytest.mark.parametrize("is_relay", [False, True], ids=["its maker, halfway", "a relay"])
def test_so_does_one_that_restarts_while_the_product_passes_through_it(
    tmp_path: Path, is_relay: bool
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=3000, size_mb=2400))
    maker = stage.until("computed", step="ortho")["node"]
    relay = stage.until("stored", step="ortho", **{"from": maker})["node"]
    assert not stage.world.fleet.is_station(relay)
    stage.run(0 if is_relay else 2)
    stage.strike("reboot", struck := relay if is_relay else maker, for_s=300)
    stage.strike("reboot", *stage.world.fleet.sites[:3], for_s=9000)
    stage.until("started", node=struck)
    assert [it["about"] for it in naming(stage) if it["kind"] == "transfer_lost"] == [[struck]]
    stage.keeps_every_promise()


def test_a_satellite_that_restarts_after_its_product_has_left_names_no_job(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    maker = stage.until("computed", step="ortho")["node"]
    stage.until("saved", node=maker, step="ortho")
    stage.strike("reboot", maker, for_s=100)
    stage.until("kept", node=maker, step="ortho")
    stage.keeps_every_promise()
    assert not stage.all("failure", kind="transfer_lost")
