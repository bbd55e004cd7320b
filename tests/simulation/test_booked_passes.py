"""Passes that are booked on demand: how word of them travels, and what it costs when it does not."""

import csv
from collections.abc import Callable
from pathlib import Path

import pytest

from overfly.model.jobs.plan import BookedPass, Transfer
from tests.simulation.stage import SUBMITTED_S, Stage, chain

JOBS = 24


def booking(
    folder: Path, suits: Callable[[Transfer], bool] = lambda _: True, policy: str = ""
) -> tuple[Stage, Transfer]:
    """Admit some jobs, and return the first transfer over a booked pass that suits and is not about to begin."""
    jobs = (chain(f"j{i}", lon=15 * i - 175, size_mb=1500, not_before_s=1500 + 100 * i) for i in range(JOBS))
    stage = Stage(folder, *jobs, shape="crowded", policy=f"costs.booking = 0\n{policy}")
    stage.run(SUBMITTED_S + 60)
    firsts: dict[BookedPass, Transfer] = {}
    for controller in stage.shard.jobs.controllers.values():
        for transfer in controller.live.plan.transfers:
            if transfer.booked_pass and transfer.booked_pass.start_s > stage.now_s + 1200:
                firsts.setdefault(transfer.booked_pass, transfer)
    return stage, next(t for booked, t in firsts.items() if booked.station != stage.leader() and suits(t))


def run_to(stage: Stage, time_s: float) -> None:
    stage.run(time_s - stage.now_s)


def pointed(stage: Stage, booked: BookedPass) -> set[str]:
    events = stage.all("pointed", start_s=booked.start_s, added_s=booked.added_s)
    return {event["node"] for event in events} & {booked.satellite, booked.station}


def came_down_in_it(stage: Stage, transfer: Transfer) -> bool:
    booked = transfer.booked_pass
    stored = stage.all("stored", node=booked.station, job=transfer.output.job, **{"from": booked.satellite})
    return any(booked.start_s < event["t"] < booked.end_s for event in stored)


def added_s(folder: Path, booked: BookedPass) -> float | None:
    """When the pass was decided on, by the record. It is None if the record lacks the pass."""
    with (folder / "record" / "contacts.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["added_s"]]
    added = {(r["a"], r["b"], float(r["start_s"]), float(r["end_s"])): float(r["added_s"]) for r in rows}
    return added.get((booked.satellite, booked.station, booked.start_s, booked.end_s))


def is_relayed(transfer: Transfer) -> bool:
    return len(transfer.route) > 1


@pytest.mark.parametrize("relayed", [False, True], ids=["word by command", "word by a relayed piece"])
def test_a_product_comes_down_in_a_booked_pass_and_the_record_has_it(tmp_path: Path, relayed: bool) -> None:
    stage, transfer = booking(tmp_path, lambda transfer: is_relayed(transfer) == relayed)
    booked = transfer.booked_pass
    run_to(stage, booked.start_s - 60)
    assert booked in stage.ground_control.sequencer.passes.between(stage.now_s, booked.end_s)
    stage.keeps_every_promise()
    assert came_down_in_it(stage, transfer)
    committed_s = stage.all("booked", job=transfer.output.job)[0]["t"]
    assert added_s(tmp_path, booked) == pytest.approx(committed_s, abs=1)


def test_the_record_says_when_a_pass_was_booked_even_if_its_plan_was_ready_early(tmp_path: Path) -> None:
    stage, transfer = booking(tmp_path, policy="queue.lead_wall_s = [0.1, 1]")
    stage.keeps_every_promise()
    committed_s = stage.all("booked", job=transfer.output.job)[0]["t"]
    assert transfer.booked_pass.added_s > committed_s + 2
    assert added_s(tmp_path, transfer.booked_pass) == pytest.approx(committed_s, abs=1)


def test_a_station_that_comes_back_empty_is_told_again(tmp_path: Path) -> None:
    stage, transfer = booking(tmp_path)
    stage.strike("dropout", transfer.booked_pass.station, for_s=1)
    stage.keeps_every_promise()
    assert came_down_in_it(stage, transfer)


def test_a_new_leader_tells_the_stations_what_the_old_one_booked(tmp_path: Path) -> None:
    stage, transfer = booking(tmp_path)
    first = stage.leader()
    stage.strike("reboot", first, for_s=300)
    stage.run(900)
    assert stage.leader() not in (first, None)
    stage.strike("reboot", transfer.booked_pass.station, for_s=1)
    stage.keeps_every_promise()
    assert came_down_in_it(stage, transfer)


def test_a_relay_that_restarts_with_the_piece_still_points(tmp_path: Path) -> None:
    stage, transfer = booking(tmp_path, is_relayed)
    run_to(stage, transfer.route[-2].end_s + 2)
    stage.strike("reboot", transfer.booked_pass.satellite, for_s=1)
    stage.keeps_every_promise()
    assert came_down_in_it(stage, transfer)


@pytest.mark.parametrize("end", ["satellite", "station"])
def test_an_end_that_never_got_word_costs_only_that_pass(tmp_path: Path, end: str) -> None:
    stage, transfer = booking(tmp_path, is_relayed)
    booked = transfer.booked_pass
    unaware = stage.world.machines[getattr(booked, end)].core.bookings
    has_room = unaware._has_room
    unaware._has_room = lambda other: other != booked and has_room(other)
    run_to(stage, booked.end_s + 600)
    assert pointed(stage, booked) == {booked.satellite, booked.station} - {getattr(booked, end)}
    detector = stage.ground_control.state.detector
    assert not detector.troubled_since(booked.satellite, 0) and not detector.troubled_since(booked.station, 0)
    assert {job for event in stage.all("failure") for job in event["jobs"]} <= {transfer.output.job}
    stage.judge()
    assert len(stage.all("delivered")) == JOBS
    assert added_s(tmp_path, booked) is None


def test_nobody_points_for_the_pass_of_a_cancelled_job(tmp_path: Path) -> None:
    stage, transfer = booking(tmp_path, lambda transfer: not is_relayed(transfer))
    assert stage.ask(stage.leader(), "cancel", transfer.output.job).code == 200
    run_to(stage, transfer.booked_pass.end_s)
    assert pointed(stage, transfer.booked_pass) == set()


def test_a_pass_stays_reserved_until_it_is_over_though_its_job_is_closed(tmp_path: Path) -> None:
    stage, _ = booking(tmp_path)
    leader = stage.ground_control
    plans = (controller.live.plan for controller in stage.shard.jobs.controllers.values())
    plan = next(p for p in plans if p.transfers[-1].booked_pass and p.transfers[-1].arrival_s == p.delivery_s)
    booked, ledger = plan.transfers[-1].booked_pass, leader.sequencer.committer.ledger
    run_to(stage, booked.end_s)
    assert plan.job not in stage.shard.jobs.controllers
    held = [
        r for r in ledger.describe(ledger.held[plan.job]) if r.purpose == "pass" and r.end_s > stage.now_s
    ]
    assert {r.resource.partition("/")[0] for r in held} == {booked.satellite, booked.station}
    stage.keeps_every_promise()


def test_a_station_that_is_busy_just_as_its_booked_pass_begins_still_has_the_pass(tmp_path: Path) -> None:
    stage, transfer = booking(tmp_path)
    run_to(stage, transfer.booked_pass.start_s - 1)
    stage.lag(transfer.booked_pass.station, 1.2)
    stage.keeps_every_promise()
    assert came_down_in_it(stage, transfer) and not stage.all("failure")
