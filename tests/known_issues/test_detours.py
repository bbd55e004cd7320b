"""A job whose satellite finds another way for its data, so that ground control need not repair it."""

from pathlib import Path

from tests.known_issues.marks import known_issue, promised
from tests.simulation.stage import Stage, chain


@known_issue("a job's record has only the setbacks that ground control has logged")
def test_the_record_of_a_job_that_took_a_detour_has_a_setback(tmp_path: Path) -> None:
    """The console's filter "Set back" goes by that field, and by the incidents, which an analyst cannot see."""
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.strike("miss", stage.until("captured")["node"])
    stage.until("delivered")
    stage.run(2400)
    [incident] = stage.incidents()
    assert incident.jobs == ("a",) and "detour" in incident.failures and not stage.all("replanned")
    with promised():
        assert stage.record("a").setback is not None
