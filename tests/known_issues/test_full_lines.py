"""A lost site's products are copied in the lines' idle time, and take no job's slots until they are far behind."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_lost_copies import HOUR_S, products_at, with_booked_lines


@known_issue_with_control("behind the jobs that have booked the lines, products keep a single copy")
def test_every_product_has_two_copies_half_an_hour_after_a_site_is_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage, keys, (erased, *others) = with_booked_lines(tmp_path, monkeypatch)
    for record in () if is_triggered else stage.records():
        if not record.ended:
            stage.ask(stage.leader(), "cancel", record.key)
    assert products_at(stage, erased).intersection(keys)
    stage.strike("dropout", erased, for_s=3 * HOUR_S)
    stage.run(HOUR_S / 2)
    copies = [sum(key in products_at(stage, site) for site in others) for key in keys]
    assert min(copies) >= 1
    with promised():
        assert min(copies) >= 2, copies
