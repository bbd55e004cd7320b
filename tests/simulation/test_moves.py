"""Routine jobs crowd one place, and an urgent job there moves some of them."""

import zlib
from collections.abc import Callable
from functools import partialmethod
from pathlib import Path

import pytest

from overfly.ground.records.schema import LIVE, decode_live
from overfly.ground.uplink import Uplinks
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.messaging.messages import (
    Command,
    Execute,
)
from overfly.model.policy import MovePolicy
from tests.simulation.stage import SUBMITTED_S, Stage, job
from tests.swarm.jobs import Json
from tests.swarm.trial import Trial, is_move

GAP_S = 5
CROWD = 40
URGENT_S = SUBMITTED_S + CROWD * GAP_S
NO_MOVES = "moves.max_jobs = 0"


def tiles(key: str, **more: object) -> Json:
    """Return a job of eight small tiles. It needs little but camera time, which no search can find more of.

    Each key has a target of its own, a little beside the others, so that no two jobs can share an exposure.
    """
    lon = -140 + zlib.crc32(key.encode()) % 10_000 / 1e5
    captures = [(f"cap{i}", "capture") for i in range(8)]
    return job(
        key, *captures, ("join", "mosaic", *(name for name, _ in captures)), size_mb=40, lon=lon, **more
    )


URGENT = tiles("urgent", priority="urgent")
PRESSED = URGENT | {"deadline_s": 3600}
"""It has no plan unless it moves others."""
either_kind = pytest.mark.parametrize("urgent", [URGENT, PRESSED], ids=["once admitted", "to be admitted"])


def crowded(folder: Path, policy: str = "", last: object = URGENT, kind: type[Stage] = Stage) -> Stage:
    crowd = (tiles(f"routine-{i}", deadline_s=6 * 3600) for i in range(CROWD))
    return kind(folder, *crowd, last, shape="dense", gap_s=GAP_S, policy=policy)


def moved_jobs(stage: Stage) -> set[str]:
    return {event["job"] for event in stage.events if is_move(event)}


def delivered_s(stage: Stage) -> float:
    return stage.record("urgent").ended_s


def everything_went_as_last_booked(stage: Stage) -> None:
    stage.keeps_every_promise()
    assert moved_jobs(stage) and not any(event["jobs"] for event in stage.all("failure"))
    for record in stage.records():
        expected_s = stage.all("booked", job=record.key)[-1]["expected_s"]
        assert record.status == "delivered" and record.ended_s < expected_s + 15


def lose_commands(patch: pytest.MonkeyPatch, is_lost: Callable[[Command], bool]) -> list[Command]:
    """Lose the commands that `is_lost` picks as they leave the leader, and return a list that collects them."""
    send, lost = Uplinks.send, []

    def send_or_lose(self, satellite, telecommand, way=None):
        if isinstance(telecommand, Execute) and is_lost(telecommand.command):
            lost.append(telecommand.command)
            return way
        return send(self, satellite, telecommand, way)

    patch.setattr(Uplinks, "send", send_or_lose)
    return lost


def test_an_urgent_job_gets_nearly_what_it_would_alone_and_no_job_is_set_back(tmp_path: Path) -> None:
    # Steps that begin before their satellites could have had notice stay where they are.
    after_notice = URGENT | {"not_before_s": MovePolicy().notice_s}
    alone = Stage(tmp_path / "alone", *["no job"] * CROWD, after_notice, shape="dense", gap_s=GAP_S)
    behind, stage = crowded(tmp_path / "behind", NO_MOVES), crowded(tmp_path / "moving")
    alone.keeps_every_promise()
    behind.keeps_every_promise()
    everything_went_as_last_booked(stage)
    assert stage.all("failure") == [] and behind.all("replanned") == []
    assert delivered_s(stage) < delivered_s(alone) + 300 < delivered_s(behind) - 1200


class FarShards(Stage):
    def prepare(self) -> None:
        self.world.stream_delay_wall_s = lambda: 0.15


def test_jobs_are_moved_though_their_shards_are_farther_away_than_a_heartbeat(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Trial, "__init__", partialmethod(Trial.__init__, speed=8))
    stage = crowded(tmp_path, kind=FarShards)
    stage.run(URGENT_S + 300)
    assert moved_jobs(stage) and not stage.all("exchange_timed_out")


def test_an_urgent_job_is_answered_with_its_unaided_plan_and_then_gets_a_better_one(tmp_path: Path) -> None:
    stage = crowded(tmp_path)
    admitted = stage.until("admitted", job="urgent")
    stage.run(60)
    first, second = stage.all("booked", job="urgent")
    assert admitted["t"] < min(event["t"] for event in stage.all("replanned"))
    assert stage.record("urgent").expected_s == second["expected_s"] < first["expected_s"] - 1200
    assert 0 < len(moved_jobs(stage) - {"urgent"}) <= MovePolicy().max_for_gain


def test_an_urgent_job_moves_others_again_after_a_repair(tmp_path: Path) -> None:
    stage = crowded(tmp_path, last=URGENT | {"not_before_s": 600})
    stage.until("replanned", job="urgent")
    stage.strike("dropout", stage.plan("urgent").tasks[0].node, for_s=7200)
    stage.keeps_every_promise()
    causes = ["admitted", *(event["cause"] for event in stage.all("replanned", job="urgent"))]
    repair = causes.index("plan_broken")
    assert "moved" in causes[repair:]
    assert (
        delivered_s(stage) < stage.all("booked", job="urgent")[repair]["expected_s"] - MovePolicy().min_gain_s
    )


@either_kind
def test_the_moves_are_saved_with_the_urgent_job_and_their_clients_see_the_new_times(
    tmp_path: Path, urgent: Json
) -> None:
    stage, writes = crowded(tmp_path, last=urgent), []
    commit = stage.world.cluster.commit
    stage.world.cluster.commit = lambda expect, put, delete: writes.append(put) or commit(expect, put, delete)
    stage.until("replanned")
    stage.run(1)
    *_, write = (put for put in writes if LIVE + "urgent" in put)
    others = moved_jobs(stage) - {"urgent"}
    assert others and {LIVE + key for key in others} < write.keys()
    for key in others:
        first, second = stage.all("booked", job=key)
        shown = stage.ask(stage.world.fleet.sites[-1], "status", key).record
        assert first["expected_s"] != second["expected_s"] == shown.expected_s and shown.setback is None
        assert not stage.plan(key).is_repaired


def test_a_dry_run_counts_on_the_moves_that_would_admit_its_job_and_makes_none(tmp_path: Path) -> None:
    quotes = []
    for name, policy in (("behind", NO_MOVES), ("moving", "")):
        stage = crowded(tmp_path / name, policy, last="no job")
        stage.run(URGENT_S)
        asked = stage.world.machines[stage.leader()].core.service.quote(PRESSED, FIRST_OPERATOR)
        stage.run(60)
        quotes.append(asked.result())
        assert stage.all("replanned") == []
    assert quotes[0].code == 409 and quotes[1].expected_s < URGENT_S + PRESSED["deadline_s"]


@either_kind
def test_a_move_whose_commands_are_lost_harms_no_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, urgent: Json
) -> None:
    stage = crowded(tmp_path, last=urgent)
    lost = lose_commands(monkeypatch, lambda c: c.revision > 1 and stage.now_s < URGENT_S + 60)
    everything_went_as_last_booked(stage)
    assert lost


@either_kind
def test_a_move_of_which_no_word_ever_comes_makes_no_job_late_and_delays_only_those_moved(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, urgent: Json
) -> None:
    stage = crowded(tmp_path, last=urgent)
    lost = lose_commands(monkeypatch, lambda command: command.revision == 2)
    # The loss is none that a fault file can state, so the setback that it causes has no excuse.
    assert all(problem.startswith(("calm", "promise-5.set-back")) for problem in stage.judge().problems)
    assert lost
    for record in stage.records():
        assert record.status == "delivered" and record.ended_s < record.due_s
        if record.key not in moved_jobs(stage):
            assert record.ended_s < stage.all("booked", job=record.key)[0]["expected_s"] + 15


@either_kind
def test_a_leader_that_dies_between_saving_a_move_and_telling_anyone_harms_no_job(
    tmp_path: Path, urgent: Json
) -> None:
    stage, saved = crowded(tmp_path, last=urgent), []
    commit = stage.world.cluster.commit

    def commit_and_die(expect, put, delete):
        plans = [decode_live(value).plan for key, value in put.items() if key.startswith(LIVE)]
        if LIVE + "urgent" in put and len(plans) > 1 and not saved:
            saved.extend(plans)
            stage.strike("reboot", stage.leader(), for_s=1)
        return commit(expect, put, delete)

    stage.world.cluster.commit = commit_and_die
    stage.keeps_every_promise()
    logged = {(event["job"], event["revision"]) for event in stage.events if is_move(event)}
    assert len(saved) > 1
    assert logged.isdisjoint((plan.job, plan.revision) for plan in saved), (
        "the old leader lived to log the moves"
    )
    for plan in (plan for plan in saved if plan.job != "urgent"):
        assert stage.record(plan.job).ended_s < plan.delivery_s + 15
        assert len(stage.all("captured", job=plan.job)) == 8
    assert all(record.ended_s < record.due_s for record in stage.records())


@pytest.mark.parametrize("policy", ["", NO_MOVES], ids=["with moves", "without"])
def test_in_a_surge_urgent_jobs_are_admitted_and_on_time_while_routine_ones_are_refused(
    tmp_path: Path, policy: str
) -> None:
    urgent = {f"job-{i}" for i in range(60, 90, 8)}

    def order(i: int) -> Json:
        if f"job-{i}" in urgent:
            return tiles(f"job-{i}", priority="urgent", deadline_s=3600)
        return tiles(f"job-{i}", deadline_s=5400 if i % 3 else 6 * 3600)

    stage = Stage(tmp_path, *map(order, range(90)), shape="dense", gap_s=GAP_S, policy=policy)
    figures = stage.keeps_every_promise().figures
    refused = {event["job"] for event in stage.all("refused")}
    assert figures["late"] == figures["failed"] == 0
    assert len(refused - urgent) >= 10
    assert bool(refused & urgent) == bool(policy)
