"""A job whose satellite finds another way for its data, so that ground control need not repair it."""

from pathlib import Path

from tests.simulation.stage import Stage, chain


def test_the_record_of_a_job_that_took_a_detour_has_a_setback(tmp_path: Path) -> None:
    """The console's filter "Set back" goes by that field, since an analyst cannot see the incidents."""
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.strike("miss", stage.until("captured")["node"])
    stage.until("delivered")
    stage.run(2400)
    [incident] = stage.incidents()
    assert incident.jobs == ("a",) and "detour" in incident.failures and not stage.all("replanned")
    assert stage.record("a").setback is not None
