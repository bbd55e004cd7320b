"""A product names its job's owner only from data format 11 on, and nothing adds the owner to an earlier one."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.jobs import controller
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.jobs.job import Delivery
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_accepted_loss import ignore, lose_the_records
from tests.simulation.test_previews import ask

ADA = Principal("ada", "analyst")


def as_in_earlier_releases(old: object, **changes: object) -> object:
    return replace(old, **changes | ({"owner": ""} if isinstance(old, Delivery) else {}))


@known_issue_with_control("the job that is found again has no owner, so its analyst gets 403")
def test_an_analyst_may_fetch_her_product_after_the_records_are_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    def code_for(who: Principal) -> int:
        return ask(stage, stage.leader(), "product", "a", who, service="service").code

    monkeypatch.setattr("overfly.ground.records.archiver.Archiver._move_old_jobs", ignore)
    stage = Stage(tmp_path, chain("other"))
    stage.until("delivered")
    with monkeypatch.context() as earlier:
        if is_triggered:
            earlier.setattr(controller, "replace", as_in_earlier_releases)
        stage.world.machines[stage.leader()].core.service.submit(chain(), ADA)
        stage.until("delivered", job="a")
    stage.run(600)
    assert code_for(ADA) == 200
    lose_the_records(stage)
    stage.run(1800)
    assert code_for(FIRST_OPERATOR) == 200
    with promised():
        assert code_for(ADA) == 200
