"""What an admission costs in messages, and in round trips between sites."""

from collections import Counter
from collections.abc import Callable
from pathlib import Path

import pytest

from overfly.ground.network import messages as msg
from overfly.ground.records.schema import JOB, LEADER
from overfly.ground.site import SiteCore
from overfly.ground.stream.admission import NewJob
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.future import Future
from overfly.model.ports import Entry
from overfly.model.timeouts import BEAT_WALL_S
from overfly.simulation import records
from overfly.simulation.records import SiteRecords
from overfly.simulation.shards import Pipe
from tests.simulation.stage import chain
from tests.simulation.test_moves import CROWD, crowded
from tests.simulation.test_quotas import ADA, Services, later, outcomes
from tests.simulation.test_shards import THREE, owner
from tests.swarm.apart import keep_apart

Patch = pytest.MonkeyPatch


def spy(patch: Patch, kind: type, method: str, note: Callable[..., object]) -> None:
    real = getattr(kind, method)

    def noted(own: object, *given: object) -> object:
        note(*given)
        return real(own, *given)

    patch.setattr(kind, method, noted)


def trips_about(patch: Patch, prefix: str) -> Counter[str]:
    """Return a running count of the calls to a quorum, and of all messages, that name a key with this prefix."""
    trips = Counter[str]()

    def count(kind: str, *about: object) -> None:
        trips.update([kind] * (prefix in repr(about)))

    for call in ("get", "get_many", "commit"):
        spy(patch, SiteRecords, call, lambda *given, call=call: count(call, *given))
    spy(patch, SiteCore, "handle", lambda message: count(type(message).__name__, message))
    spy(patch, Pipe, "carry", lambda message, _: count(type(message).__name__, message))
    return trips


def test_an_admission_is_one_call_to_the_leader_and_one_write(tmp_path: Path, monkeypatch: Patch) -> None:
    keep_apart(monkeypatch.setattr, delay_wall_s=0.05)
    stage = Services(tmp_path, policy=THREE)
    far = stage.world.machines[stage.world.fleet.sites[-1]].core.service
    stage.hear([far.submit(chain("ticket"), ADA)])
    trips = trips_about(monkeypatch, "counted")
    assert outcomes(stage.hear([far.submit(chain("counted"), ADA)])) == {201: 1}
    assert trips == dict.fromkeys((msg.Admit.__name__, "commit", msg.Reply.__name__, NewJob.__name__), 1)


def test_no_answer_waits_for_a_shard(tmp_path: Path) -> None:
    stage = Services(tmp_path, policy=THREE)
    stage.strike_shard(shard := owner(stage, "b"), 100)
    assert outcomes(stage.submit(ADA, [chain("b")])) == {201: 1}
    assert "b" not in shard.core.jobs.controllers
    assert stage.until("delivered", job="b")


def test_no_plan_is_committed_for_a_shard_that_has_fallen_silent(tmp_path: Path) -> None:
    stage = Services(tmp_path, policy=THREE)
    stage.strike_shard(owner(stage, "b"), 2000)
    stage.run(120)
    assert outcomes(stage.submit(ADA, [chain("b")])) == {201: 1}
    assert stage.all("shard_lost")[0]["t"] < stage.all("admitted", job="b")[0]["t"]
    stage.run(5)
    assert stage.all("booked", job="b")


def test_the_jobs_of_a_silent_shard_keep_no_place_from_the_others(tmp_path: Path) -> None:
    stage = Services(tmp_path, policy=THREE)
    stage.strike_shard(silent := owner(stage, "b"), 2000)
    stage.run(120)
    jobs = later("j", 60)
    stage.send(ADA, [job for job in jobs if owner(stage, job["key"]) is silent])
    stage.run(5)
    assert outcomes(
        stage.submit(ADA, [next(job for job in jobs if owner(stage, job["key"]) is not silent)])
    ) == {201: 1}
    assert not stage.all("shard_lost")


def test_an_exchange_that_a_frozen_shard_leaves_unanswered_is_logged(tmp_path: Path) -> None:
    stage = crowded(tmp_path, policy=THREE)
    stage.until("admitted", job="urgent")
    for shard in {owner(stage, f"routine-{i}") for i in range(CROWD)} - {owner(stage, "urgent")}:
        stage.strike_shard(shard, 200)
    assert stage.until("exchange_timed_out")["waited_ms"] >= 1000 * BEAT_WALL_S


def test_an_analysts_jobs_do_not_wait_for_each_others_writes(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Services(tmp_path)
    monkeypatch.setattr(records, "ONE_WAY_S", 15)
    trips = trips_about(monkeypatch, JOB + "e")
    assert outcomes(stage.submit(ADA, later("e", 16))) == {201: 16}
    assert trips.keys() == {"commit"} and trips["commit"] <= 4


@pytest.mark.parametrize("lacks", ["the term", "the last write"])
def test_an_old_replica_never_calls_a_key_free(tmp_path: Path, monkeypatch: Patch, lacks: str) -> None:
    stage = Services(tmp_path)
    cluster = stage.world.machines[stage.leader()].records._cluster
    old = {} if lacks == "the term" else {LEADER: cluster.get(LEADER)}
    assert outcomes(stage.submit(FIRST_OPERATOR, [chain("b")])) == {201: 1}
    assert stage.ask(stage.leader(), "cancel", "b").code == 200
    while "b" in stage.ground_control.sequencer.jobs.saved:
        stage.run(600)

    def get_old(_: SiteRecords, keys: list[str]) -> Future[list[Entry | None]]:
        (found := Future[list[Entry | None]]()).resolve([old.get(key) for key in keys])
        return found

    monkeypatch.setattr(SiteRecords, "get_applied", get_old)
    assert outcomes(stage.submit(FIRST_OPERATOR, [chain("b"), chain("c")])) == {200: 1, 201: 1}
    assert len(stage.all("elected")) == 1
