"""The VRT of an order whose sites are far apart."""

import json
from pathlib import Path

import pytest
import rasterio

from overfly.client.vrt import vrt_of
from overfly.imaging.product import describe
from overfly.orders.stac import _grid_properties, _image_asset
from tests.fleets import small
from tests.imaging.ordering import product_of


@pytest.mark.parametrize("lons", [(-100, 10, 100), (-100, 10, 70), (170, -100), (-170, 10, 170)])
def test_the_picture_of_an_order_has_each_site_at_its_longitude(
    tmp_path: Path, lons: tuple[int, ...]
) -> None:
    paths = [tmp_path / f"part-{number}.tif" for number in range(len(lons))]
    for path, lon in zip(paths, lons, strict=True):
        path.write_bytes(product := product_of(small(), "mosaic", [(lon, 45, lon + 0.05, 45.05)]))
        about = describe(product)
        item = {"assets": {"product": _image_asset(about)}, "properties": _grid_properties(about)}
        path.with_suffix(".json").write_text(json.dumps(item))
    (tmp_path / "all.vrt").write_bytes(vrt_of(paths))
    with rasterio.open(tmp_path / "all.vrt") as file:
        west, _, east, _ = file.bounds
    assert [lon for lon in lons if not west < lon + 0.025 < east] == []
