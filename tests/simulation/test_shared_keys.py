"""A new job takes no key under which its sender's commands would have found an order in parts."""

from pathlib import Path

import pytest

from overfly.aio.bridge import awaited
from overfly.ground.network.calls import TOKENS_CHANGED
from overfly.ground.sequencer.admission.first_entries import FirstEntries, Times
from overfly.ground.sequencer.admission.submissions import Submission
from overfly.model.calls.backup import DESK
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from tests.desk.test_clerk import played
from tests.desk.test_edits import ask
from tests.desk.test_keys import ORDER
from tests.desk.world import World
from tests.simulation.reading import Reading
from tests.simulation.stage import Stage, chain
from tests.simulation.test_moves import PRESSED, URGENT_S, crowded, moved_jobs
from tests.simulation.test_presumed_tokens import change_tokens, codes, send
from tests.simulation.test_quotas import Services, later

ADA, BOB = Principal("ada", "analyst"), Principal("bob", "analyst")


@pytest.fixture(scope="module")
def books() -> dict[str, bytes]:
    """What a desk writes for Ada's order with the key `port`."""
    written = dict[str, bytes]()

    @played
    async def order() -> None:
        await ask(world := World(), "POST", "/v1/orders", **ORDER)
        entries = await awaited(world.books.records.changed(DESK, 0))
        written.update({it.key: it.value for it in entries})

    order()
    return written


@pytest.mark.parametrize(("who", "key", "code"), [(ADA, "port", 409), (ADA, "free", 201), (BOB, "port", 201)])
def test_no_new_job_hides_an_order(
    tmp_path: Path, books: dict[str, bytes], who: Principal, key: str, code: int
) -> None:
    stage = Reading(tmp_path)
    stage.run(400)
    stage.world.cluster.commit({}, books, ())
    answer = stage.call(lambda site: site.service.submit(chain(key), who))
    assert answer.code == code and ("taken by an order" in (answer.reason or "")) == (code == 409)
    assert stage.ask(stage.leader(), "status", key).code == (404 if code == 409 else 200)


def test_a_job_that_shares_its_key_with_an_order_can_be_sent_again(
    tmp_path: Path, books: dict[str, bytes]
) -> None:
    stage = Reading(tmp_path)
    stage.run(400)
    assert stage.call(lambda site: site.service.submit(chain("port"), ADA)).code == 201
    stage.world.cluster.commit({}, books, ())
    for _ in ("under way", "archived"):
        assert stage.call(lambda site: site.service.submit(chain("port"), ADA)).code == 200
        stage.run(3 * 3600)


def order_while_planning(stage: Stage, monkeypatch: pytest.MonkeyPatch, books: dict[str, bytes]) -> None:
    times = FirstEntries.times

    async def overtaken(entries: FirstEntries, submission: Submission, came_s: float) -> Times:
        if submission.job.key == "port":
            stage.world.cluster.commit({}, books, ())
        return await times(entries, submission, came_s)

    monkeypatch.setattr(FirstEntries, "times", overtaken)


@pytest.mark.parametrize(("who", "code"), [(ADA, 409), (BOB, 201)])
def test_an_order_that_is_placed_while_a_job_is_planned_keeps_its_key(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, books: dict[str, bytes], who: Principal, code: int
) -> None:
    """A site presumes the tokens at its first try, and makes another without if that is left out."""
    order_while_planning(stage := Services(tmp_path), monkeypatch, books)
    assert codes(stage, send(stage, chain("port"), change_tokens(stage), who)) == [TOKENS_CHANGED.code]
    assert codes(stage, send(stage, chain("port"), 0, who)) == [code] and len(stage.all("elected")) == 1


@pytest.mark.parametrize("is_triggered", [True, False])
def test_no_job_takes_the_key_of_an_order_that_is_placed_while_it_is_planned(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, books: dict[str, bytes], is_triggered: bool
) -> None:
    """The job's site has read the tokens, as for a batch. In the control, it presumes them."""
    order_while_planning(stage := Services(tmp_path), monkeypatch, books)
    answered = codes(stage, send(stage, chain("port"), 0 if is_triggered else change_tokens(stage), ADA))
    assert answered == [409 if is_triggered else TOKENS_CHANGED.code]
    assert "port" not in stage.ground_control.sequencer.committer.ledger.held
    assert not stage.all("admitted", job="port") and len(stage.all("elected")) == 1


def test_a_key_that_is_taken_costs_no_other_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, books: dict[str, bytes]
) -> None:
    order_while_planning(stage := Services(tmp_path), monkeypatch, books)
    jobs = later("j", 8)
    jobs[4] = jobs[4] | {"key": "port"}
    answered = codes(stage, *(send(stage, job, 0, FIRST_OPERATOR) for job in jobs))
    assert answered == [201] * 4 + [409] + [201] * 3 and len(stage.all("elected")) == 1


def test_a_job_under_the_key_of_another_analysts_order_takes_one_try(
    tmp_path: Path, books: dict[str, bytes]
) -> None:
    stage = Services(tmp_path)
    stage.world.cluster.commit({}, books, ())
    assert codes(stage, send(stage, chain("port"), change_tokens(stage), BOB)) == [201]


def test_a_job_that_has_moved_others_takes_no_such_key_and_those_are_delivered(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, books: dict[str, bytes]
) -> None:
    stage = crowded(tmp_path, last="no job")
    stage.run(URGENT_S)
    order_while_planning(stage, monkeypatch, books)
    assert codes(stage, send(stage, PRESSED | {"key": "port"}, 0, FIRST_OPERATOR)) == [409]
    stage.run(5)
    sequencer = stage.ground_control.sequencer
    held = sequencer.committer.ledger.held
    plans = [job.live.plan for job in sequencer.jobs.saved.values() if not job.record.ended]
    assert plans and all(held[plan.job] == plan.reservations for plan in plans)
    assert "port" not in held and moved_jobs(stage) and len(stage.all("elected")) == 1
    stage.keeps_every_promise()
    assert {record.status for record in stage.records()} == {"delivered"}
