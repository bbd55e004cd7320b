"""A new job takes no key under which its sender's commands would have found an order in parts."""

from pathlib import Path

import pytest

from overfly.aio.bridge import awaited
from overfly.ground.network.calls import TOKENS_CHANGED
from overfly.ground.sequencer.admission.first_entries import FirstEntries, Times
from overfly.ground.sequencer.admission.submissions import Submission
from overfly.model.calls.backup import DESK
from overfly.model.calls.principal import Principal
from tests.desk.test_clerk import played
from tests.desk.test_edits import ask
from tests.desk.test_keys import ORDER
from tests.desk.world import World
from tests.simulation.reading import Reading
from tests.simulation.stage import chain
from tests.simulation.test_presumed_tokens import change_tokens, codes, send
from tests.simulation.test_quotas import Services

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


@pytest.mark.parametrize(("who", "code"), [(ADA, 409), (BOB, 201)])
def test_an_order_that_is_placed_while_a_job_is_planned_keeps_its_key(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, books: dict[str, bytes], who: Principal, code: int
) -> None:
    """A site presumes the tokens at its first try, and makes another without if that is left out."""
    stage, times = Services(tmp_path), FirstEntries.times

    async def overtaken(entries: FirstEntries, submission: Submission, came_s: float) -> Times:
        stage.world.cluster.commit({}, books, ())
        return await times(entries, submission, came_s)

    monkeypatch.setattr(FirstEntries, "times", overtaken)
    assert codes(stage, send(stage, chain("port"), change_tokens(stage), who)) == [TOKENS_CHANGED.code]
    assert codes(stage, send(stage, chain("port"), 0, who)) == [code] and len(stage.all("elected")) == 1
