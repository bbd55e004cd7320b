"""Previews that go while a site that keeps none asks the others."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.jobs.job import Answer
from tests.simulation.test_previews import keepers, previewed


@pytest.mark.parametrize("is_triggered", [True, False])
def test_the_list_of_previews_that_have_just_gone_is_not_empty(tmp_path: Path, is_triggered: bool) -> None:
    stage = previewed(tmp_path)
    cores = [stage.world.machines[name].core for name in keepers(stage)]
    site = stage.leader()
    assert site not in keepers(stage)
    held: list[Callable[[], None]] = []
    for keeper in (core.preview_keeper for core in cores):
        keeper.handle = lambda message, handle=keeper.handle: held.append(partial(handle, message))
    listed = stage.world._ask(site, lambda core, *_: core.previews.listed("a", FIRST_OPERATOR))
    stage.run(10)
    assert held and stage.ask(site, "cancel", "a").code == 200
    for core in cores if is_triggered else ():
        core.preview_keeper.shelf.remove(stage.record("a").job_id)  # As its next sweep does.
    for answer in held:
        answer()
    stage.run(10)
    said = listed.result()
    assert said.code == 410 if isinstance(said, Answer) else said.previews
