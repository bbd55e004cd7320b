"""In an overload, no job gets 503 that the leader could take."""

from pathlib import Path

import pytest

from overfly.ground.network.turned_away import mark_of
from overfly.ground.service.jobs import _NO_ROOM
from overfly.model.jobs.job import Credit, Grant
from tests.simulation.reading import reader
from tests.simulation.stage import Stage, chain
from tests.simulation.test_seniority import without_credits
from tests.simulation.test_slow_hosts import satellites, stall


@pytest.mark.parametrize("is_triggered", [True, False])
def test_slow_satellites_keep_out_no_job_that_needs_none(tmp_path: Path, is_triggered: bool) -> None:
    stage = Stage(tmp_path, chain("west"), shape="ground")
    stage.until("delivered")
    stall(stage, satellites(stage), 20 * is_triggered, 60, 40)
    answer = stage.ask(stage.leader(), "submit", "joined", reader("west"))
    if answer.code == 201:
        assert all(map(stage.world.fleet.is_station, stage.plan("joined").nodes()))
    else:
        assert "too slow" in answer.reason
    assert answer.code == 201


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_that_has_a_place_needs_no_credit_after_another_try_has_had_no_answer(
    is_triggered: bool,
) -> None:
    credits = without_credits(Grant(Credit(0), Credit(0), patience=1, awaited=(mark_of("ada", "j"),)))
    assert credits.take("eve", "k", is_urgent=True)
    credits.give_back("eve", _NO_ROOM if is_triggered else None, is_urgent=True)
    assert not credits.take("ada", "new", is_urgent=False)
    assert credits.take("ada", "j", is_urgent=False)
