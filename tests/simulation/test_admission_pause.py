"""An operator pauses admission, and resumes it."""

from pathlib import Path

import pytest

from overfly.cli.output import printable
from overfly.model.calls.audit_log import TrailQuery
from overfly.model.errors import InputError
from overfly.model.inputs.fields import convert
from overfly.model.operations.pause import PauseRequest
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer, service
from tests.simulation.test_trail import ADA, BO, depose, entries


def test_a_pause_outlasts_its_leader_refuses_truly_and_lets_admitted_jobs_finish(tmp_path: Path) -> None:
    stage = Stage(tmp_path, waiting := chain(not_before_s=3000))
    stage.until("booked")
    for _ in range(2):
        assert answer(stage, service(stage).set_pause("antenna work", BO)).code == 200
    depose(stage)

    jobs = stage.world.machines[stage.leader()].core.service
    for call, who in ((jobs.submit, ADA), (jobs.submit, BO), (jobs.quote, ADA)):
        refusal = answer(stage, call(chain("new", priority="urgent"), who))
        assert (refusal.code, refusal.limit) == (409, "paused") and "antenna work" in refusal.reason
    assert answer(stage, jobs.submit(waiting, BO)).code == 200
    assert answer(stage, service(stage).admission()).pause.by == "bo"
    stage.until("delivered")

    for _ in range(2):
        assert answer(stage, service(stage).set_pause(None, BO)).code == 200
    depose(stage)
    assert stage.ask(stage.leader(), "submit", "new", chain("new", deadline_s=30_000)).code == 201
    assert [(entry.by, entry.action, entry.detail) for entry in entries(stage, TrailQuery())] == [
        ("bo", "admission_resumed", ""),
        ("bo", "admission_paused", "antenna work"),
    ]


def test_no_job_is_admitted_after_a_pause_has_been_answered(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    site = stage.world.machines[stage.leader()].core
    crowd = [
        site.service.submit(chain(f"j{i}", lon=-140 + 20 * i, deadline_s=30_000), ADA if i % 2 else BO)
        for i in range(12)
    ]
    stage.run(0.1)
    pausing = site.operators.set_pause("enough", BO)
    assert answer(stage, pausing).code == 200
    admitted = len(stage.all("admitted"))
    assert {answer(stage, submitted).limit for submitted in crowd} == {None, "paused"}
    assert len(stage.all("admitted")) == admitted > 1


def test_a_reason_cannot_command_a_terminal() -> None:
    with pytest.raises(InputError, match="printable"):
        convert({"reason": "\x1b[2J"}, PauseRequest, "pause")
    assert printable("größe\x1b[2J\n") == "größe\\x1b[2J\\n"
