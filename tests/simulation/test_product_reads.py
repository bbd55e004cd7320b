"""What it costs the lines to read a product at a site that does not hold it."""

from pathlib import Path
from unittest.mock import patch

import msgspec

from overfly.ground.products.descriptions import Description
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk
from tests.simulation.test_object_store import staged, until_moved


def delivered(folder: Path, *keys: str) -> Stage:
    stage = Stage(folder, *map(chain, keys), shape="ground")
    while len({event["job"] for event in stage.all("delivered")}) < len(keys):
        stage.until("delivered")
    stage.run(3600)
    return stage


def test_every_site_describes_a_product_and_none_of_its_bytes_cross_a_line(tmp_path: Path) -> None:
    stage = delivered(tmp_path, "a")
    delivery, sites = stage.record("a").delivery, stage.world.fleet.sites
    wanted = Description.of(stage.ask(delivery.sites[0], "product", "a").body, delivery)
    with patch("overfly.ground.network.line.Backhaul.carry") as carry:
        bodies = [at_desk(stage, site, "describe", "a").body for site in sites]
    assert [msgspec.json.decode(body, type=Description) for body in bodies] == [wanted] * len(sites)
    assert not carry.called
    stage.keeps_every_promise()


def test_a_product_that_cannot_be_read_says_so_at_every_site(tmp_path: Path) -> None:
    stage = delivered(tmp_path, "a")
    with patch("overfly.ground.products.descriptions.describe", side_effect=RecursionError):
        assert {at_desk(stage, site, "describe", "a").code for site in stage.world.fleet.sites} == {409}
    stage.keeps_every_promise()


def test_a_product_that_has_just_moved_to_the_object_store_is_listed_without_a_read_there(
    tmp_path: Path,
) -> None:
    until_moved(stage := staged(tmp_path))
    with patch("overfly.ground.products.uploads.Uploads.read", side_effect=AssertionError):
        assert {at_desk(stage, site, "describe", "a").code for site in stage.world.fleet.sites} == {200}


def test_a_product_that_only_the_object_store_has_is_described_from_there(tmp_path: Path) -> None:
    with patch("overfly.ground.products.descriptions._KEPT", 0):
        product = until_moved(stage := staged(tmp_path))
        found = at_desk(stage, stage.leader(), "describe", "a")
    assert msgspec.json.decode(found.body, type=Description) == Description.of(product, found.record.delivery)


def test_both_holders_send_their_share_of_the_downloads(tmp_path: Path) -> None:
    stage = delivered(tmp_path, *"abcd")
    before = len(stage.all("relayed"))
    for key in "abcd":
        for site in stage.world.fleet.sites:
            assert stage.ask(site, "product", key).code == 200
    relays = stage.all("relayed")[before:]
    assert any(len({it["from"] for it in relays if it["job"] == key}) == 2 for key in "abcd")
