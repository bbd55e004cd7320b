"""The sequencer and its shard work as they would in two processes: they share nothing, and their messages take time."""

import gc
import sys
from collections import Counter
from enum import Enum
from pathlib import Path
from types import FunctionType, ModuleType
from typing import get_args
from unittest.mock import Mock

import pytest
from msgspec import Struct

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.jobs.controller import JobController
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.stream import messages as said
from overfly.ground.stream.admission import NewJob
from overfly.ground.stream.requests import Request
from overfly.model.calls.principal import Principal, Quota
from overfly.model.jobs.plan import PlanChange
from overfly.model.operations.outage import PlannedOutage
from tests.simulation import test_internal_errors as bugs
from tests.simulation.stage import Stage, chain
from tests.simulation.test_moves import CROWD, URGENT_S, crowded, everything_went_as_last_booked, moved_jobs
from tests.simulation.test_outages import answer
from tests.simulation.test_quotas import Services, later, outcomes
from tests.swarm.apart import keep_apart
from tests.swarm.trial import raise_internal_error

Patch = pytest.MonkeyPatch


@pytest.fixture
def sent(monkeypatch: Patch) -> Counter[type]:
    return keep_apart(monkeypatch.setattr)


def contents(state: FleetState) -> list[object]:
    term, parts = state.term, (state.detector, state.outages, state.stores, state.charges)
    times = term.since_s, term.is_open, term.confirmed_s, term.resumed_s, term.hearings_s
    state.detector.broken_contacts(state.now_s)  # That drops those which are over.
    return [
        *map(vars, parts),
        state.cancelled.links,
        state.denied.denials,
        state.performance,
        state.slips,
        state.planners_are_behind,
        times,
    ]


def test_jobs_are_repaired_and_taken_over_across_the_stream(tmp_path: Path, sent: Counter[type]) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b", lon=20), chain("c", not_before_s=3000))
    stage.strike("dropout", stage.until("captured", job="a")["node"], for_s=3000)
    stage.until("replanned", job="a")
    outage = PlannedOutage(stage.plan("c").tasks[0].node, stage.now_s + 600, 6000)
    assert answer(stage, stage.world.machines[stage.leader()].core.operators.announce(outage)).code == 201
    stage.until("replanned", job="c")
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.until("elected")
    assert stage.keeps_every_promise().figures["delivered"] == 3
    assert {said.Inherited, said.AskRepair, said.OutageAnnounced, said.SetBack, said.Close} <= sent.keys()


def test_an_urgent_job_moves_others_across_the_stream(tmp_path: Path, sent: Counter[type]) -> None:
    everything_went_as_last_booked(crowded(tmp_path))
    assert sent[said.AskMoves] and sent[said.Hold]


def test_a_job_that_is_cancelled_while_it_is_held_is_moved_first(tmp_path: Path, monkeypatch: Patch) -> None:
    sent, stage = keep_apart(monkeypatch.setattr, delay_wall_s=0.005), crowded(tmp_path)
    stage.run(URGENT_S)
    shard = stage.shard
    while not shard.jobs._movable.held:
        stage.run(0.1)
    ending = shard.jobs.cancel(key := min(shard.jobs._movable.held.keys() - {"urgent"}), "test")
    stage.until("replanned", job="urgent")
    stage.run(60)
    assert key in moved_jobs(stage) and ending.result().status == "cancelled"
    assert sent[said.Hold] == 1 and not shard.jobs._movable.held


def test_jobs_go_on_if_their_move_is_not_committed(
    tmp_path: Path, monkeypatch: Patch, sent: Counter[type]
) -> None:
    commit = Committer.commit

    def commit_no_move(committer: Committer, change: PlanChange) -> bool:
        return change.plan.is_first and not change.moved and commit(committer, change)

    monkeypatch.setattr(Committer, "commit", commit_no_move)
    stage = crowded(tmp_path)
    assert stage.keeps_every_promise().figures["delivered"] == CROWD + 1
    assert sent[said.LetGo] and not moved_jobs(stage)


def test_quotas_hold_across_the_stream(tmp_path: Path, sent: Counter[type]) -> None:
    stage, eve = Services(tmp_path), Principal("eve", "analyst", Quota(jobs=5))
    assert outcomes(stage.submit(eve, later("e", 20))) == {201: 5, "jobs": 15}
    assert sent[NewJob] == 6


def test_a_job_that_is_refused_for_a_bug_never_reaches_its_shard(
    tmp_path: Path, monkeypatch: Patch, sent: Counter[type]
) -> None:
    bugs.test_a_job_that_has_a_plan_and_cannot_be_saved_is_refused(tmp_path, monkeypatch)
    assert sent[NewJob] == 1


def test_a_bug_in_the_shard_frees_the_plan_that_it_was_given(
    tmp_path: Path, monkeypatch: Patch, sent: Counter[type]
) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b", lon=20))
    stage.until("booked", job="b")
    saved = stage.plan("a")
    stage.listeners.remove(raise_internal_error)
    with monkeypatch.context() as patch:
        patch.setattr(JobController, "_save_plan", Mock(side_effect=RecursionError("planted")))
        stage.strike("dropout", saved.tasks[0].node, for_s=3000)
        stage.until("failure", kind="internal_error")
    committer = stage.ground_control.sequencer.committer
    stage.run(1)
    assert sent[said.Revert] == 1 and committer.is_current(saved) and "a" not in committer.unsaved
    stage.until("delivered", job="a")
    assert sent[said.Revert] == 1


def test_the_replica_of_the_fleet_is_as_the_sequencers_own(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *(chain(f"j{i}", lon=40 * i - 160) for i in range(8)))
    for kind in ("dropout", "reboot", "blackout"):
        stage.strike(kind, stage.until("captured")["node"], for_s=900)
        stage.until("replanned")
        leader = stage.ground_control
        assert contents(stage.shard.state) == contents(leader.sequencer.state)
    assert stage.shard.state.detector.suspected


def mutable_parts(root: object, stops: set[int]) -> dict[int, object]:
    """Return the lists, dicts, sets and objects that can be reached from `root`, but not by way of `stops` or code."""
    found: dict[int, object] = {}
    seen, waiting = set(stops), [root]
    while waiting:
        if id(thing := waiting.pop()) in seen or isinstance(thing, type | ModuleType | Enum):
            continue
        seen.add(id(thing))
        if (isinstance(thing, Struct) and thing.__struct_config__.frozen) or hasattr(thing, "__wrapped__"):
            continue
        if isinstance(thing, FunctionType):
            waiting += thing.__closure__ or ()
            continue
        is_own = type(thing).__module__.startswith("overfly") and not isinstance(thing, tuple)
        if is_own or isinstance(thing, list | dict | set):
            found[id(thing)] = thing
        waiting += gc.get_referents(thing)
    return found


def test_no_controller_can_reach_anything_mutable_of_the_sequencers(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b", lon=20))
    stage.strike("dropout", stage.until("captured", job="a")["node"], for_s=3000)
    stage.until("replanned")
    leader, site = stage.ground_control, stage.world.machines[stage.leader()].core
    tables = (part for name, part in vars(leader.state.contacts).items() if name not in ("almanac", "_whole"))
    given = (
        *stage.shards(),
        stage.shards()[0].stream,
        stage.shards()[0].stations,
        *leader.sequencer.shards,
        site,
        site.host,
        *tables,
        site.fleet,
    )
    stops = {
        *map(id, given),
        id(site.host.records),
        id(site.router._labels),
        id(site.fleet.index),
        id(stage.world),
    }
    ours, theirs = (mutable_parts(half, stops) for half in (stage.shard, leader.sequencer))
    assert id(stage.shard.jobs.controllers["a"]) in ours and id(leader.sequencer.committer.ledger) in theirs
    assert [ours[shared] for shared in ours.keys() & theirs.keys()] == []


def test_every_kind_of_message_has_one_end_that_takes_it(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    ends = {"sequencer": said.ToSequencer, "shard": said.ToShard}
    taken = {
        end: set(its._handlers)
        for end, its in zip(ends, (stage.ground_control.sequencer.shards, stage.shard.link), strict=True)
    }
    # The codec makes subclasses of its own, for the fields of later releases.
    declared = (it for it in Request.__subclasses__() if it in vars(sys.modules[it.__module__]).values())
    requests = {kind.__name__ for kind in declared if kind.__module__.startswith("overfly.")}
    for end, kinds in ends.items():
        assert taken[end] - requests == {kind.__struct_config__.tag for kind in get_args(kinds)} - {
            "Asked",
            "Replied",
            "Pace",
        }
    assert requests <= taken["sequencer"] ^ taken["shard"]
