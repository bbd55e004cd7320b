"""A try is held up after its site has let it through, while its client repeats it elsewhere and then undoes it."""

from collections.abc import Callable
from pathlib import Path

import pytest

from overfly.ground.network.messages import Cancel
from overfly.ground.shard.shard import Shard
from overfly.ground.site import SiteCore
from overfly.ground.stream.admission import Call
from overfly.ground.stream.requests import Answered
from overfly.model.calls.preconditions import ADMISSION_VERSION, OUTAGES_VERSION
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.operations.outage import PlannedOutage
from overfly.model.ports import sleep
from overfly.model.timeouts import LEADER_WALL_S
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer
from tests.simulation.test_trail import BO, depose


class GivenUp:
    """A client that gives up just after its site has found it waiting. The site is then held up until `wake`."""

    def __init__(self) -> None:
        self._found: Future[bool] = Future()

    async def is_waiting(self) -> bool:
        return not self._found.done and await self._found

    def wake(self) -> None:
        self._found.resolve(True)


def two_sites(folder: Path) -> tuple[Stage, SiteCore, SiteCore]:
    stage = Stage(folder, chain(not_before_s=50_000))
    stage.until("booked")
    *_, slow, other = (stage.world.machines[site].core for site in stage.world.fleet.sites)
    return stage, slow, other


def held_up(stage: Stage, first_try: Callable[..., Future[Answer]], meanwhile: Callable[[], object]) -> None:
    client = GivenUp()
    asked = first_try(client.is_waiting)
    meanwhile()
    client.wake()
    assert answer(stage, asked).code == 503


def test_a_try_that_was_given_up_does_not_end_a_later_pause(tmp_path: Path) -> None:
    stage, slow, other = two_sites(tmp_path)

    def resume_and_pause() -> None:
        for reason in (None, "the disks are full"):
            assert answer(stage, other.operators.set_pause(reason, BO)).code == 200

    def and_change_leader() -> None:
        resume_and_pause()
        depose(stage)

    for meanwhile in (resume_and_pause, and_change_leader):
        held_up(stage, lambda is_waiting: slow.operators.set_pause(None, BO, is_waiting), meanwhile)
        assert answer(stage, other.operators.admission()).pause.reason == "the disks are full"


def test_a_try_that_was_given_up_does_not_bring_back_an_outage(tmp_path: Path) -> None:
    stage, slow, other = two_sites(tmp_path)
    outage = PlannedOutage(stage.world.fleet.names[0], 10**6, 60)

    def announce_and_withdraw() -> None:
        assert answer(stage, other.operators.announce(outage, BO)).code == 201
        assert answer(stage, other.operators.withdraw(outage.node, None, BO)).code == 200

    held_up(stage, lambda is_waiting: slow.operators.announce(outage, BO, is_waiting), announce_and_withdraw)
    assert answer(stage, other.operators.outages()).outages == ()


@pytest.mark.parametrize("changes_leader", [False, True])
def test_a_try_that_a_proxy_kept_alive_is_outdated_by_any_later_answer(
    tmp_path: Path, changes_leader: bool
) -> None:
    """Its client seems to wait for ever. What the client did next found nothing to change."""
    stage, slow, other = two_sites(tmp_path)
    outage = PlannedOutage(stage.world.fleet.names[0], 10**6, 60)
    admission, outages = (
        (answer(stage, slow.operators.version(key)),) for key in (ADMISSION_VERSION, OUTAGES_VERSION)
    )
    assert answer(stage, other.operators.set_pause(None, BO, precondition=admission)).code == 200
    assert answer(stage, other.operators.withdraw(outage.node, None, BO, precondition=outages)).code == 404
    if changes_leader:
        depose(stage)
    assert answer(stage, slow.operators.set_pause("lunch", BO, precondition=admission)).code == 412
    assert answer(stage, slow.operators.announce(outage, BO, precondition=outages)).code == 412
    assert answer(stage, other.operators.admission()).pause is None
    assert answer(stage, other.operators.outages()).outages == ()


def test_of_the_changes_that_name_one_version_only_one_is_made(tmp_path: Path) -> None:
    stage, slow, other = two_sites(tmp_path)
    version, node = (answer(stage, slow.operators.version(OUTAGES_VERSION)),), stage.world.fleet.names
    asked = [
        site.operators.announce(PlannedOutage(node[number], 10**6, 60), BO, precondition=version)
        for number, site in enumerate((slow, other) * 3)
    ]
    assert sorted(answer(stage, each).code for each in asked) == [201] + [412] * 5
    assert len(answer(stage, other.operators.outages()).outages) == 1


def test_a_try_that_was_given_up_does_not_admit_what_was_refused_a_moment_ago(tmp_path: Path) -> None:
    stage, slow, other = two_sites(tmp_path)
    job = chain("b", deadline_s=30_000)
    assert answer(stage, other.operators.set_pause("antenna work", BO)).code == 200

    def be_refused_and_resume() -> None:
        assert answer(stage, other.service.submit(job, BO)).code == 409
        assert answer(stage, other.operators.set_pause(None, BO)).code == 200

    held_up(stage, lambda is_waiting: slow.service.submit(job, BO, is_waiting), be_refused_and_resume)
    assert answer(stage, other.service.status("b", BO)).code == 404
    assert answer(stage, slow.service.submit(job, BO)).code == 201


def test_a_try_that_was_given_up_cancels_nothing(tmp_path: Path) -> None:
    stage, slow, _ = two_sites(tmp_path)

    async def has_gone() -> bool:
        return False

    assert answer(stage, slow.service.cancel("a", BO, has_gone)).code == 503
    assert not stage.record("a").ended


@pytest.mark.parametrize("held_in", ["its site", "its shard"])
def test_a_cancellation_does_not_outlive_its_try(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, held_in: str
) -> None:
    """The shard is behind with its work. One that is frozen would be replaced."""
    shard_answers = Shard._answer

    async def answer_late(shard: Shard, call: Call) -> Answered:
        if held_in == "its shard" and isinstance(call.call, Cancel) and not asked.done:
            await sleep(slow.host, stall_s)
        return await shard_answers(shard, call)

    monkeypatch.setattr(Shard, "_answer", answer_late)
    stage, slow, other = two_sites(tmp_path)
    client, stall_s = GivenUp(), 1.1 * LEADER_WALL_S * slow.host.speed
    asked = slow.service.cancel("a", BO, client.is_waiting)
    stage.run(10)
    if held_in == "its shard":
        client.wake()
    stage.run(stall_s)
    client.wake()
    stage.run(600)
    assert answer(stage, asked).code == 503 and not stage.record("a").ended
    assert answer(stage, other.service.cancel("a", BO)).code == 200


def test_a_try_that_was_given_up_accepts_no_later_loss_of_the_archive(tmp_path: Path) -> None:
    stage, slow, other = two_sites(tmp_path)

    def find_nothing_lost() -> None:
        assert answer(stage, other.operators.give_up_archive(BO)).code == 200

    held_up(stage, lambda is_waiting: slow.operators.give_up_archive(BO, is_waiting), find_nothing_lost)


def test_changes_that_come_together_are_all_made(tmp_path: Path) -> None:
    stage, slow, other = two_sites(tmp_path)
    outages = [PlannedOutage(stage.world.fleet.names[0], 10**6 + 100 * i, 60) for i in range(12)]
    asked = [(slow, other)[i % 2].operators.announce(outage, BO) for i, outage in enumerate(outages)]
    assert {answer(stage, future).code for future in asked} == {201}
