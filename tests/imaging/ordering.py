"""Declares plug-ins as their trial says, and makes an order's product step by step as nodes would."""

from collections.abc import Callable, Sequence
from importlib.metadata import EntryPoint, EntryPoints

import numpy as np
import pytest
import rasterio
import shapely
from msgspec.structs import replace

from overfly.imaging import imager, registry, trial
from overfly.imaging.encoding import decode
from overfly.imaging.extent import check_pixel_sizes
from overfly.imaging.imager import Imager
from overfly.imaging.raster import Raster, Shot
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.job_format import job_to_json, output_sizes_mb, parse_job
from overfly.orders.areas import tiles_of
from overfly.orders.recipes import Terms, at_resolution, job_over
from overfly.orders.resolution import resolutions_m
from tests.imaging.scenes import FARMLAND, capture, step

Box = tuple[float, float, float, float]
BAY, ANCHORAGE = (10, 1, 10.15, 1.1), (10.3, 1.04, 10.312, 1.052)


def as_tried(
    monkeypatch: pytest.MonkeyPatch,
    fleet: Fleet,
    plug_in: Callable[..., object],
    sample: Raster | None = None,
    **more: object,
) -> Fleet:
    """Return `fleet` with the plug-in as its operation `own`."""
    installed = EntryPoints([EntryPoint("own", "", registry.GROUP)])
    monkeypatch.setattr(registry, "installed_plug_ins", lambda: installed)
    for module in (imager, trial):
        monkeypatch.setattr(module, "find_operation", lambda _: plug_in)
    sample = sample or decode(step("orthorectify", capture(*FARMLAND), size_mb=10_000))
    cost = trial.try_plug_in("own", sample, (), fleet).cost
    return replace(fleet, ops=fleet.ops | {"own": replace(cost, **more)})


def product_of(fleet: Fleet, recipe: str, boxes: Sequence[Box], pixel_m: float | None = None) -> bytes:
    terms = Terms(key="k")
    terms = at_resolution(pixel_m, recipe, terms, resolutions_m(fleet)) if pixel_m else terms
    tiles = tiles_of(shapely.MultiPolygon([shapely.box(*box) for box in boxes]).__geo_interface__)
    job = parse_job(job_to_json(job_over(tiles, recipe, terms, fleet.each_tile)), fleet)
    check_pixel_sizes(job, fleet)
    maker, sizes_mb, made = Imager(fleet), output_sizes_mb(job, fleet), {}
    for number, it in enumerate(job.steps[:-1]):
        if it.op == CAPTURE:
            shot = Shot("a-000", it.lat, it.lon, 40_000, 7 * number % 40, 70 * number, it.outline)
            made[it.id] = maker.capture(shot, sizes_mb[it.id], product=False)
        else:
            inputs, is_last = [made[name] for name in it.inputs], it.id == job.product
            made[it.id] = maker.compute(it.op, inputs, sizes_mb[it.id], product=is_last, pixel_m=it.pixel_m)
    return made[job.product]


def values_of(product: bytes) -> np.ma.MaskedArray:
    """Return a product's bands as GDAL reads them."""
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        return file.read(masked=True)


def sides_m(product: bytes) -> tuple[float, float]:
    """Return the width and the height of a product's pixels, on a sphere."""
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        narrowing = np.cos(np.radians((file.bounds.top + file.bounds.bottom) / 2))
        return 111_200 * narrowing * file.res[0], 111_200 * file.res[1]
