"""A piece that the network between two stations holds up."""

from pathlib import Path

import pytest

from tests.simulation import test_lost_copies
from tests.simulation.test_lost_copies import Loses, stores_a_piece_long_let_go

lost = test_lost_copies.lost


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_site_stores_no_piece_that_the_network_brings_long_after_its_sender_let_it_go(
    tmp_path: Path, lost: list[Loses], is_triggered: bool
) -> None:
    is_stored = stores_a_piece_long_let_go(tmp_path, lost, is_fetched=True, lag_s=0 if is_triggered else 29)
    assert not is_stored
