"""A site that mends a product loses no more time to a lost message than it takes to miss the answer."""

from collections import Counter
from pathlib import Path

import pytest

from overfly.ground.network.messages import Fetch, Reply, decode
from overfly.simulation.terrestrial import Terrestrial
from tests.simulation.stage import Stage, chain
from tests.simulation.test_removals import holders

LOST_COPIES = 4


@pytest.fixture
def lost(monkeypatch: pytest.MonkeyPatch) -> Counter[str]:
    """Lose the first answer to each count, and the bytes of the first copies. Count the losses of each kind."""
    purposes, lost, send = dict[tuple[str, str], str](), Counter[str](), Terrestrial.tell

    def tell(network: Terrestrial, sender: str, station: str, data: bytes) -> None:
        message = decode(data)
        if isinstance(message, Fetch):
            purposes.setdefault((message.caller, message.call_id), message.purpose)
        elif isinstance(message, Reply) and message.answer.body is not None:
            purpose = purposes.get((station, message.call_id))
            if purpose == "count" or (purpose == "copy" and lost["copy"] < LOST_COPIES):
                purposes[station, message.call_id] = "answered"
                lost[purpose] += 1
                return
        send(network, sender, station, data)

    monkeypatch.setattr(Terrestrial, "tell", tell)
    return lost


def delivered(folder: Path) -> Stage:
    stage = Stage(folder, chain())
    stage.until("delivered")
    stage.run(600)
    return stage


def test_a_copy_is_remade_in_time_though_its_bytes_are_lost_again_and_again(
    tmp_path: Path, lost: Counter[str]
) -> None:
    stage = delivered(tmp_path)
    stage.strike("dropout", *holders(stage)[1:], for_s=10)
    stage.run(3600)
    assert lost["copy"] == LOST_COPIES and len(holders(stage)) >= 2
    stage.keeps_every_promise()


def test_a_census_outlasts_a_lost_answer_from_every_site(tmp_path: Path, lost: Counter[str]) -> None:
    stage = delivered(tmp_path)
    stage.strike("dropout", *holders(stage), for_s=10)
    stage.run(3600)
    assert lost["count"] and stage.all("failure", kind="product_lost")


def test_a_copy_is_remade_in_time_though_its_bytes_are_lost_fourteen_times(
    tmp_path: Path, lost: Counter[str], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setitem(globals(), "LOST_COPIES", 14)
    stage = delivered(tmp_path)
    stage.strike("dropout", *holders(stage)[1:], for_s=10)
    stage.run(3600)
    assert lost["copy"] == 14 and len(holders(stage)) >= 2
    stage.keeps_every_promise()
