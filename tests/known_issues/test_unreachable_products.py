"""Admission does not ask whether any site within reach has the product that a job reads."""

from pathlib import Path

import pytest

from tests.simulation.reading import Reading, reader


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is admitted, and waits for those sites")
def test_a_reader_of_a_product_that_is_out_of_reach_is_not_admitted(tmp_path: Path) -> None:
    stage = Reading(tmp_path)
    stage.run(3 * 3600)
    stage.isolate(*stage.record("west").delivery.sites, for_s=3000)
    stage.run(600)
    assert stage.ask(stage.leader(), "submit", "joined", reader("west", deadline_s=1800)).code in (409, 503)
