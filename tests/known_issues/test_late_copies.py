"""A site that has lost its disk fetches a product again, and the reply lies unread while its loop is held up."""

from pathlib import Path

import pytest

from overfly.ground.network import messages as msg
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_lost_copies import has_product, products_at


@known_issue_with_control("a fetched copy of a delivered product is stored however long it has lain unread")
def test_a_site_stores_no_copy_long_after_a_partition_has_parted_it_from_the_sender(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(size_mb=100))
    stage.until("delivered")
    stage.run(600)
    network = stage.world.terrestrial
    site = next(site for site in stage.world.fleet.sites if products_at(stage, site))
    carry, lags = network.carry, list[float]()

    def hold_up_the_first_copy(sender: str, machine, hear) -> None:
        carry(sender, machine, hear)
        reply = msg.decode(hear.args[-1]) if machine.name == site else None
        if reply and has_product(reply) and not lags:
            lags.append(stage.now_s)
            stage.lag(site, 100 if is_triggered else 20)
            stage.isolate(site, for_s=300)

    monkeypatch.setattr(network, "carry", hold_up_the_first_copy)
    stage.strike("dropout", site, for_s=10)
    stage.run(1800)
    problems = stage.judge().problems
    assert lags and all("across the isolate" in problem for problem in problems)
    with promised():
        assert problems == []
