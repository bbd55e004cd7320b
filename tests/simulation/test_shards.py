"""A shard that dies or freezes costs only its own jobs some time, whatever it was in the middle of."""

from collections.abc import Callable
from functools import partial
from pathlib import Path
from unittest import mock

import pytest

from overfly.ground.jobs.copies import Copies
from overfly.ground.jobs.events import NodeChanged
from overfly.ground.key_slots import slot_of
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.admission.submissions import Submissions
from overfly.ground.stream import messages as said
from overfly.ground.stream.admission import NewJob
from overfly.ground.stream.requests import Outcome
from overfly.model.codec import Message
from overfly.model.messaging.messages import Release, encode
from overfly.model.operations.outage import PlannedOutage
from overfly.simulation.planners import SimulatedPlanners
from overfly.simulation.shards import SimulatedShard, SimulatedStream
from tests.simulation.stage import Stage, chain, early_and_late_capture
from tests.simulation.test_moves import CROWD, crowded
from tests.simulation.test_outages import answer
from tests.simulation.test_stream import contents
from tests.swarm.apart import keep_apart
from tests.swarm.sharded import kind_of

Patch = pytest.MonkeyPatch
THREE = "shards.count = 3"
BLOWS = pytest.mark.parametrize("for_s", [None, 100, 2000], ids=["killed", "briefly frozen", "frozen"])
ADMISSION = {
    "tried": (Submissions, "answer"),
    "planning": (SimulatedPlanners, "plan"),
    "writing": (FencedWriter, "save"),
    "handed over": None,
}
"""The moments of an admission."""


def nine_jobs(folder: Path) -> Stage:
    return Stage(folder, *(chain(f"j{i}", lon=40 * i - 160) for i in range(9)), policy=THREE)


def owner(stage: Stage, key: str) -> SimulatedShard:
    return stage.ground_control.sequencer.shards.of(key).process.shard


def once_sent(patch: Patch, kind: type, act: Callable[[SimulatedShard], None]) -> list[SimulatedShard]:
    """Call `act` with the first shard that is sent such a message, before it arrives. Return a list for that shard."""
    send, found = SimulatedStream.send, []

    def send_and_act(stream: SimulatedStream, message: Message) -> None:
        send(stream, message)
        if (shard := stream.shard) and kind_of(message) is kind and not found:
            found.append(shard)
            act(shard)

    patch.setattr(SimulatedStream, "send", send_and_act)
    return found


def once_admitting(
    patch: Patch, moment: str, stage: Stage, act: Callable[[SimulatedShard], None]
) -> list[object]:
    """Call `act` with the shard of the job `a`, at that moment of its admission. Return a list for that shard."""
    if (method := ADMISSION[moment]) is None:
        return once_sent(patch, NewJob, act)
    begin, found = getattr(*method), []

    def begin_and_act(*given: object, **more: object) -> object:
        if not found:
            found.append(shard := owner(stage, "a"))
            stage.world.timeline.after(0, partial(act, shard))
        return begin(*given, **more)

    patch.setattr(*method, begin_and_act)
    return found


@pytest.fixture(autouse=True)
def apart(monkeypatch: Patch) -> None:
    keep_apart(monkeypatch.setattr)


def test_a_keys_slot_is_the_same_in_every_release() -> None:
    assert [slot_of(key) for key in ("a", "rotterdam")] == [147, 160]


@pytest.mark.parametrize("for_s", [None, 2000])
def test_only_the_jobs_of_a_lost_shard_are_taken_over(tmp_path: Path, for_s: float | None) -> None:
    stage = nine_jobs(tmp_path)
    stage.until("captured")
    lost, before = owner(stage, "j0"), len(stage.all("booked"))
    own = set(lost.core.jobs.controllers)
    stage.strike_shard(lost, for_s)
    assert stage.until("shard_replaced")["jobs"] == len(own) < 9
    assert stage.keeps_every_promise().figures["delivered"] == 9
    assert {event["job"] for event in stage.all("booked")[before:]} == own
    assert len(stage.all("elected")) == 1 and not stage.all("replanned")


def test_other_shards_admit_jobs_while_one_is_frozen(tmp_path: Path) -> None:
    stage = nine_jobs(tmp_path)
    stage.until("captured")
    stage.strike_shard(next(shard for shard in stage.shards() if shard is not owner(stage, "new")), 2000)
    assert stage.ask(stage.leader(), "submit", "new", chain("new", priority="urgent")).code == 201
    assert not stage.all("shard_lost")


def test_the_repairs_of_a_frozen_shard_keep_no_planner_from_the_others(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage = Stage(tmp_path, chain(), policy=f"{THREE}\nqueue.min_workers = 1")
    stage.strike("dropout", stage.until("captured")["node"], for_s=3000)
    struck = once_sent(monkeypatch, said.AskRepair, lambda shard: stage.strike_shard(shard, 2000))
    while not struck:
        stage.run(1)
    key = next(key for key in "bcdefg" if owner(stage, key) not in struck)
    assert stage.ground_control.sequencer.planners.at_once == 1
    assert stage.ask(stage.leader(), "submit", key, chain(key)).code == 201
    assert not stage.all("shard_lost")


@BLOWS
@pytest.mark.parametrize("moment", ADMISSION)
def test_a_submission_outlasts_its_shard(
    tmp_path: Path, monkeypatch: Patch, moment: str, for_s: float | None
) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    struck = once_admitting(monkeypatch, moment, stage, lambda shard: stage.strike_shard(shard, for_s))
    assert stage.keeps_every_promise().figures["delivered"] == len(stage.all("admitted")) == len(struck) == 1


@BLOWS
@pytest.mark.parametrize("moment", [said.AskRepair, Outcome])
def test_a_repair_outlasts_its_shard(
    tmp_path: Path, monkeypatch: Patch, moment: type, for_s: float | None
) -> None:
    stage = Stage(tmp_path, chain(), policy=THREE)
    stage.strike("dropout", stage.until("captured")["node"], for_s=3000)
    struck = once_sent(monkeypatch, moment, lambda shard: stage.strike_shard(shard, for_s))
    assert stage.keeps_every_promise().figures["delivered"] == len(struck) == 1


@BLOWS
@pytest.mark.parametrize("number", range(3))
@pytest.mark.parametrize("moment", [said.Hold, said.Move])
def test_a_move_across_shards_is_saved_whole_or_taken_back(
    tmp_path: Path, monkeypatch: Patch, moment: type, number: int, for_s: float | None
) -> None:
    stage = crowded(tmp_path, THREE)
    struck = once_sent(monkeypatch, moment, lambda _: stage.strike_shard(stage.shards()[number], for_s))
    assert stage.keeps_every_promise().figures["delivered"] == CROWD + 1 and struck


def test_a_replaced_shard_that_wakes_can_change_nothing(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=3000))
    stage.until("booked")
    (old,) = stage.shards()
    stage.strike_shard(old, 600)
    stage.until("shard_replaced")
    old.core.jobs.cancel("a", "nobody")
    assert stage.keeps_every_promise().figures["delivered"] == 1


@pytest.mark.parametrize("is_lost", [False, True])
def test_an_order_behind_the_fence_ends_with_its_epoch(
    tmp_path: Path, monkeypatch: Patch, is_lost: bool
) -> None:
    stage = Stage(tmp_path, early_and_late_capture("01:30"), shape="dense")
    maker = stage.until("saved", step="cap")["node"]
    stage.run(1200)
    order = Release(stage.world.machines[maker].core.store.holdings("a"), stage.plan("a").revision)
    with monkeypatch.context() as patch:
        patch.setattr(Copies, "release_orders", lambda *_: {maker: order})
        stage.shard.jobs.handle(stage.shard.jobs.controllers["a"], NodeChanged(maker))
    if is_lost:
        stage.strike_shard(*stage.shards())
    site = stage.world.machines[stage.leader()]
    with mock.patch.object(site, "tell", side_effect=site.tell) as tell:
        stage.run(60)
    assert any(encode(order) in call.args[1] for call in tell.call_args_list) != is_lost


def test_a_new_shard_knows_all_that_the_others_do_of_the_fleet(tmp_path: Path) -> None:
    stage = nine_jobs(tmp_path)
    for kind in ("dropout", "reboot", "blackout"):
        stage.strike(kind, stage.until("captured")["node"], for_s=900)
        blamed = stage.until("replanned")["about"]
    outage = PlannedOutage(stage.world.fleet.names[0], stage.now_s + 6000, 600)
    assert answer(stage, stage.world.machines[stage.leader()].core.operators.announce(outage)).code == 201
    stage.strike_shard(stage.shards()[0])
    stage.until("shard_replaced")
    while any(shard.stream.down._on_the_way or shard.stream.up._on_the_way for shard in stage.shards()):
        stage.run(0.1)
    for shard in stage.shards():
        # The last part has the times of the term, which for a new shard begins later.
        assert contents(shard.core.state)[:-1] == contents(stage.ground_control.state)[:-1]
        assert blamed and all(shard.core.state.notes.blamed_s(node) for node in blamed)
