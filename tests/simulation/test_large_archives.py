"""A site that starts goes through neither its archive nor its products before it serves."""

from pathlib import Path

import pytest

from overfly.ground.products import shelf
from overfly.ground.products.scrubber import Scrubber
from overfly.ground.records import archive, archiver
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import until_archived
from tests.simulation.test_removals import core, holders

KEYS = "abcdef"


@pytest.fixture
def stage(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Stage:
    monkeypatch.setattr(archiver, "SEGMENT_JOBS", 1)
    monkeypatch.setattr(shelf, "MAX_LOADED", 1)
    stage = Stage(tmp_path, *map(chain, KEYS))
    until_archived(stage, len(KEYS))
    stage.run(3 * 3600)
    return stage


def test_a_site_that_restarts_has_its_share_without_reading_the_archive(
    stage: Stage, monkeypatch: pytest.MonkeyPatch
) -> None:
    site = max(stage.world.fleet.sites, key=lambda name: sum(name in holders(stage, key) for key in KEYS))
    checkers, check = set(), Scrubber._check
    monkeypatch.setattr(
        Scrubber, "_check", lambda it, *a, **k: checkers.add(it._host.name) or check(it, *a, **k)
    )
    monkeypatch.setattr(archive, "summaries_in", None)
    stage.strike("reboot", site, for_s=100)
    stage.run(3600)
    assert stage.world.machines[site].core.scrubber.has_share and site not in checkers
    kept = {event["job"] for event in stage.all("kept", node=site)}
    assert len(kept) > 1 and kept == {key for key in KEYS if site in holders(stage, key)}
    stage.keeps_every_promise()


@pytest.mark.parametrize("kind", ["dropout", "damage"])
def test_products_that_were_checked_long_ago_are_still_copied_again(stage: Stage, kind: str) -> None:
    for site in stage.world.fleet.sites:
        stage.strike(kind, site, for_s=600)
        stage.run(4 * 3600)
        assert all(len(holders(stage, key)) >= 2 for key in KEYS) and core(stage).scrubber.has_share
    stage.keeps_every_promise()
