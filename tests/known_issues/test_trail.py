"""The pool's discards of its cells share their topics in the audit trail with what people do."""

from pathlib import Path

import pytest

from overfly.model.calls import audit_log
from overfly.model.calls.audit_log import TrailQuery
from overfly.model.calls.principal import POOL
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer
from tests.simulation.test_trail import BO, entries


@known_issue_with_control("each topic keeps its latest entries, whoever has made them")
def test_the_pool_pushes_no_entry_of_a_person_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    monkeypatch.setattr(audit_log, "KEPT", 3)
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    jobs = stage.world.machines[stage.leader()].core.service
    for number, who in enumerate([BO, *[POOL] * (3 if is_triggered else 2)]):
        assert answer(stage, jobs.submit(chain(f"j{number}", not_before_s=9000), who)).code == 201
        assert answer(stage, jobs.cancel(f"j{number}", who)).code == 200
    found = entries(stage, TrailQuery(by=BO.name))
    with promised():
        assert [entry.subject for entry in found] == ["j0"]
