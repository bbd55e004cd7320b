"""Deletion and expiry on real processes, through the client, the command line, links and the catalogue."""

from pathlib import Path

import httpx
import pytest
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.client import Gone, InputError, Principal
from overfly.model.ports import PRODUCTS
from overfly.runtime.node.disk import holds
from tests.cluster.fleets import eventually, three_site_fleet
from tests.cluster.test_catalogue import answer
from tests.cluster.test_desk import PORTS, assert_no_bugs, command, connect, terms
from tests.cluster.test_up import up


def test_a_removed_product_is_gone_everywhere_and_after_a_restore(tmp_path: Path) -> None:
    fleet_file = three_site_fleet(tmp_path)
    with up(fleet_file, data := tmp_path / "data") as fleet, connect(data) as operator:
        token = operator.add_token(Principal("ada", "analyst"))
        ada, headers = connect(data, token), {"Authorization": f"Bearer {token}"}
        for client, key in ((ada, "deleted"), (ada, "expired"), (operator, "own")):
            client.order("mosaic", PORTS.geoms[0], terms(key))
        assert {operator.wait(key).status for key in ("deleted", "expired", "own")} == {"delivered"}
        links = {key: httpx.URL(ada.link(key).url).path for key in ("deleted", "expired")}
        assert {item["id"] for item in ada.search()} == links.keys()
        command("backup", tmp_path / "whole", "--data", data)

        def assert_gone(key: str) -> None:
            paths = [links[key], *(f"/v1/jobs/{key}/{view}" for view in ("product", "stac", "quicklook"))]
            for url in fleet.urls:
                assert {answer("GET", url + path, headers=headers).status_code for path in paths} == {410}
                assert answer("GET", f"{url}/v1/jobs/{key}", headers=headers).json()["removed"] == key
                found = answer("GET", f"{url}/stac/search", headers=headers).json()["features"]
                assert key not in {item["id"] for item in found}
            assert ada.order("mosaic", PORTS.geoms[0], terms(key)).removed == key

        with pytest.raises(InputError, match="only its owner"):
            operator.delete_product("deleted")
        assert ada.delete_product("deleted") == ada.delete_product("deleted")
        assert_gone("deleted")
        assert "since deleted" in command("delete", "own", "--data", data)
        assert "has since been deleted" in command("explain", "own", "--data", data)

        with pytest.raises(InputError, match="operator"):
            ada.set_expiry(1)
        for days in ((-1,), (float("nan"),), (2, 1)):
            with pytest.raises(InputError, match="products_days"):
                operator.set_expiry(*days)
        policy = "expiry", "keep", "--products-days", 0.0001, "--jobs-days", 0.0001, "--data", data
        assert " 1 products" in command(*policy, "--dry-run") and ada.product("expired")
        command(*policy)
        eventually(lambda: not list(operator.jobs()))
        assert "have expired" in command("expiry", "off", "--data", data)
        assert_gone("expired")
        with pytest.raises(Gone):
            ada.history("expired")
        explained = CliRunner().invoke(app, ["explain", "expired", "--data", str(data)])
        assert explained.exit_code == 4 and "ever admitted" not in explained.output
        eventually(lambda: not any(holds(folder, PRODUCTS) for folder in (data / "disks/nodes").iterdir()))
        actions = [entry.action for entry in operator.trail()]
        assert (actions.count("product_deleted"), actions.count("expiry_changed")) == (2, 2)
        command("backup", tmp_path / "next", "--after", tmp_path / "whole", "--data", data)
        assert_no_bugs(data)

    command("restore", tmp_path / "next", "--fleet", fleet_file, "--data", data := tmp_path / "restored")
    with up(fleet_file, data), connect(data) as operator:
        for key in links:
            with pytest.raises(Gone, match=key):
                operator.product(key)
