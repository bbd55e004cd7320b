"""Products as inputs on real processes, through the client and the command line, while sites are lost."""

import json
from pathlib import Path

import numpy as np
import pytest
import rasterio
import shapely

from overfly.imaging.imager import Imager
from overfly.model.calls.principal import Principal
from overfly.model.errors import Refused
from overfly.model.fleets.fleet_file import load_fleet
from tests.cluster.fleets import eventually, three_site_fleet
from tests.cluster.test_desk import assert_no_bugs, command, connect, kill, leader, terms
from tests.cluster.test_lost_sites import erase
from tests.cluster.test_up import up
from tests.plug_ins import install, with_ops
from tests.simulation.reading import reader

FIELDS = shapely.MultiPolygon([shapely.Point(lon, 37.9).buffer(0.03) for lon in (23.0, 23.6)])


def test_an_order_is_joined_and_a_plug_in_runs_over_it_through_a_lost_leader_and_a_lost_site(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONPATH", install(tmp_path, ["works"]))
    path = three_site_fleet(tmp_path, "[ground]", "speedup = 10", "backhaul_mbps = 1000")
    path.write_text(
        with_ops(path.read_text(), ["works"]).replace("control = true", "control = true, processors = 2")
    )
    with up(path, data := tmp_path / "data") as fleet, connect(data) as operator:
        ada, bob = (connect(data, operator.add_token(Principal(name, "analyst"))) for name in ("ada", "bob"))
        parts = [part.job for part in ada.place_order("mosaic", FIELDS, terms("fields")).parts]
        eventually(lambda: all(part.expected for part in ada.order_status("fields").parts))
        ada.submit(reader(*parts, key="early", deadline_s=86_400))
        with pytest.raises(Refused, match="is the key of no job of yours"):
            bob.submit(reader(*parts, key="theirs"))
        kill(fleet, leader(data))

        order = ada.wait_for_order("fields")
        assert (order.status, order.joined.status, ada.wait("early").status) == ("delivered",) * 3
        joined, inputs = ada.status(order.joined.job).delivery, [ada.product(part) for part in parts]
        merged = Imager(load_fleet(path)).compute("mosaic", inputs, joined.size_mb, product=True)
        assert ada.product(order.joined.job) == ada.product("early") == merged

        ada.submit(reader(order.joined.job, key="archive", op="works", not_before_s=1800))
        with pytest.raises(Refused, match="a job under way reads this product"):
            ada.delete_product(order.joined.job)
        erase(fleet, data, ada.history("archive").tasks[0].node)
        assert ada.wait("archive").status == "delivered"
        assert "at the station" in command("explain", "archive", "--data", data)
        assert ada.download("archive", tmp_path / "archive").product.stat().st_size

        download = "orders", "download", "fields", "--data", data, "--out", tmp_path / "out", "--json"
        picture = Path(json.loads(command(*download))["picture"])
        assert (picture.name, picture.read_bytes()) == ("fields.joined.tif", merged)
        assert ada.delete_product(order.joined.job).removed
        files = json.loads(command(*download))
    assert_no_bugs(data)

    with rasterio.open(files["picture"]) as whole:
        assert whole.driver == "VRT" and len(files["products"]) == 2
        for product in files["products"]:
            with rasterio.open(product) as part:
                shown = whole.read(window=whole.window(*part.bounds), out_shape=(4, *part.shape))
                assert np.mean(shown == part.read()) > 0.9 and part.read().any()
                assert (whole.crs, whole.scales, whole.descriptions) == (
                    part.crs,
                    part.scales,
                    part.descriptions,
                )
