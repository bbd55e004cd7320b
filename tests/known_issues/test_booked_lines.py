"""A site comes back soon with an empty disk, while admitted jobs have booked the lines for hours."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue, promised
from tests.simulation.test_lost_copies import HOUR_S, products_at, with_booked_lines


@known_issue("a product that is at two sites takes no slots, and those that are at one wait behind it")
def test_a_product_at_one_site_does_not_wait_for_one_that_is_at_two(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, keys, sites = with_booked_lines(tmp_path, monkeypatch)
    stage.strike("dropout", sites[0], for_s=300)
    stage.run(1.5 * HOUR_S)
    with promised():
        assert all(sum(key in products_at(stage, site) for site in sites) >= 2 for key in keys)
