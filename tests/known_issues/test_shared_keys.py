"""Only the write of a job that presumes the tokens may fail without harm, so only that expects its key to be free."""

from pathlib import Path

import pytest

from overfly.ground.sequencer.admission.first_entries import FirstEntries, Times
from overfly.ground.sequencer.admission.submissions import Submission
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import chain
from tests.simulation.test_presumed_tokens import change_tokens, codes, send
from tests.simulation.test_quotas import Services
from tests.simulation.test_shared_keys import ADA, books  # noqa: F401


@known_issue_with_control("a job whose site has read the tokens does not look at the orders again")
def test_no_job_takes_the_key_of_an_order_that_is_placed_while_it_is_planned(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    books: dict[str, bytes],  # noqa: F811
    is_triggered: bool,
) -> None:
    stage, times = Services(tmp_path), FirstEntries.times

    async def overtaken(entries: FirstEntries, submission: Submission, came_s: float) -> Times:
        stage.world.cluster.commit({}, books, ())
        return await times(entries, submission, came_s)

    monkeypatch.setattr(FirstEntries, "times", overtaken)
    answered = codes(stage, send(stage, chain("port"), 0 if is_triggered else change_tokens(stage), ADA))
    with promised():
        assert answered != [201]
