"""An operation of the user's own that raises."""

from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import pytest

from overfly.imaging import imager, registry
from overfly.imaging.registry import BUILT_IN, GROUP
from overfly.model.errors import OverflyError
from tests.simulation.stage import Stage, chain, job


def play(folder: Path) -> tuple[Stage, list[str]]:
    """The fleet has `change`, so each test makes that the operation that fails."""
    stage = Stage(folder, job("a", ("cap", "capture"), ("own", "change", "cap")), chain("b", lon=60))
    problems = [problem for problem in stage.judge().problems if not problem.startswith("calm:")]
    assert (stage.record("a").status, stage.record("b").status) == ("failed", "delivered")
    return stage, problems


def test_a_plug_in_that_raises_fails_its_job_at_once_and_says_why(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delitem(BUILT_IN, "change")
    plug_in = EntryPoint("change", "own:change", GROUP)
    monkeypatch.setattr(registry, "installed_plug_ins", lambda: EntryPoints([plug_in]))
    monkeypatch.setattr(imager, "find_operation", lambda _: lambda *_: 1 / 0)
    stage, problems = play(tmp_path)
    assert problems == []
    assert stage.record("a").reason.startswith("step own: the plug-in for change failed: ZeroDivisionError")
    assert [event["kind"] for event in stage.all("failure", jobs=["a"])] == [
        "operation_failed",
        "plug_in_failed",
    ]
    assert not stage.all("replanned")


@pytest.mark.parametrize("is_stand_in", [False, True])
def test_only_a_plug_in_may_fail_a_job_without_a_fault(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_stand_in: bool
) -> None:
    def broken(*_: object) -> None:
        raise OverflyError("a bug of our own")

    if is_stand_in:
        monkeypatch.delitem(BUILT_IN, "change")
        monkeypatch.setattr(imager, "mosaic", broken)
    else:
        monkeypatch.setitem(BUILT_IN, "change", broken)
    (problem,) = play(tmp_path)[1]
    assert problem.startswith("promise-5") and "job a: failed" in problem
