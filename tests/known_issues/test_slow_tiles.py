"""Several steps in orbit that each take far longer than was planned."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, job
from tests.simulation.test_overrunning_steps import POLICY, overrun_by, play_to_the_end


@known_issue_with_control(
    "a step no longer counts as running once its satellite's guess of its end has passed"
)
def test_three_slow_tiles_are_each_processed_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    steps = [step for n in "012" for step in ((f"c{n}", "capture"), (f"s{n}", "mine", f"c{n}"))]
    calls = overrun_by(monkeypatch, 11_000 if is_triggered else 1)
    asked = job("a", *steps, ("m", "mosaic", "s0", "s1", "s2"), deadline_s=14_400)
    ending = play_to_the_end(Stage(tmp_path, asked, policy=POLICY, shape="five-sites"), "a")
    with promised():
        assert (ending, len(calls)) == ("delivered", 3)
