"""Builds the STAC item, the standard catalogue metadata, of a delivered product.

The item depends only on the product and on what was stored at its delivery. So every control site returns the same one,
whatever has become of the fleet's satellites since. STAC has fields for only one satellite and one viewing angle, but
each tile of a product has its own. So the standard fields give the view furthest off nadir, and `overfly:captures`
lists every tile's.
"""

import math
from collections.abc import Sequence
from datetime import timedelta
from statistics import fmean

import numpy as np

from overfly.ground.products.descriptions import Description
from overfly.imaging.camera import rings_of, window_of
from overfly.imaging.footprints import footprint
from overfly.imaging.grid import lon_stretch
from overfly.imaging.provenance import Provenance
from overfly.imaging.raster import NEAR_INFRARED, Shot
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.history import PlacedStep
from overfly.model.jobs.job import CAPTURE, JobRecord
from overfly.model.jobs.job_format import GEOJSON

COG_TYPE = "image/tiff; application=geotiff; profile=cloud-optimized"
EXTENSIONS = {"eo": "1.1.0", "file": "2.1.0", "projection": "2.0.0", "raster": "1.1.0", "view": "1.0.0"}

_SHA256_MULTIHASH = "1220"
_PARALLELS = 256
_COMMON_NAMES = {"red": "red", "green": "green", "blue": "blue", NEAR_INFRARED: "nir"}
_WGS_84 = (
    'GEOGCRS["WGS 84",DATUM["World Geodetic System 1984",ELLIPSOID["WGS 84",6378137,298.257223563]],CS[ellipsoidal,2],'
    'AXIS["latitude",north],AXIS["longitude",east],ANGLEUNIT["degree",0.0174532925199433],ID["EPSG",4326]]'
)
"""GDAL 3.8 and 3.9 read this, and not `proj:code`."""


def stac_item(
    fleet: Fleet,
    record: JobRecord,
    product: Description | bytes,
    product_href: str,
    quicklook_href: str,
    steps: Sequence[PlacedStep] = (),
) -> dict[str, object]:
    """Return the STAC item of a delivered job, from its product or the description of that.

    `steps` are from the job's history, and say what each satellite was called and how long its capture took.
    """
    assert record.delivery is not None and record.ended_s is not None, "only for a delivered job"

    description = Description.of(product, record.delivery) if isinstance(product, bytes) else product
    shown, captures = description.shown, [step for step in steps if step.op == CAPTURE]
    unused = {"projection", "raster"} if shown.is_detections else set()
    unused |= {"eo"} if shown.is_detections and not _cloud_cover(shown) else set()
    return {
        "type": "Feature",
        "stac_version": "1.1.0",
        "stac_extensions": [
            f"https://stac-extensions.github.io/{name}/v{version}/schema.json"
            for name, version in EXTENSIONS.items()
            if name not in unused
        ],
        "id": record.key,
        "bbox": [round(edge, 5) for edge in shown.bounds.bbox],
        "geometry": footprint(shown.shots),
        "properties": _properties(fleet, shown, record.ended_s, captures)
        | {"overfly:attempts": record.delivery.attempts},
        "links": [],
        "assets": {
            "product": {
                "href": product_href,
                "roles": ["data"],
                **({"type": GEOJSON} if shown.is_detections else _image_asset(shown)),
                "file:size": description.size_bytes,
                "file:checksum": _SHA256_MULTIHASH + record.delivery.sha256,
            },
            "quicklook": {"href": quicklook_href, "type": "image/png", "roles": ["thumbnail", "overview"]},
        },
    }


def _image_asset(shown: Provenance) -> dict[str, object]:
    stored = {"data_type": shown.data_type, "nodata": "nan" if shown.nodata is None else shown.nodata}
    return stored | {
        "type": COG_TYPE,
        "bands": [{"name": name} for name in shown.bands],
        "eo:bands": [
            {"name": name} | ({"common_name": _COMMON_NAMES[name]} if name in _COMMON_NAMES else {})
            for name in shown.bands
        ],
        "raster:bands": [
            stored | {"scale": scale, "offset": offset}
            for scale, offset in zip(shown.scales, shown.offsets, strict=True)
        ],
    }


def _grid_properties(shown: Provenance) -> dict[str, object]:
    area = shown.bounds
    per_column, per_row = (area.east - area.west) / shown.width, (area.south - area.north) / shown.height
    return {
        "gsd": round(shown.pixel_m, 3),
        "proj:code": "EPSG:4326",
        "proj:wkt2": _WGS_84,
        "proj:shape": [shown.height, shown.width],
        "proj:transform": [per_column, 0, area.west, 0, per_row, area.north],
    }


def _cloud_cover(shown: Provenance) -> dict[str, object]:
    """Return the property for the cloud that the mask found in the product's captures, or none if any is unknown."""
    known = [(shot.cloud_percent, _weight(shot)) for shot in shown.shots if shot.cloud_percent is not None]
    if len(known) < len(shown.shots):
        return {}
    return {"eo:cloud_cover": round(fmean(*zip(*known, strict=True)), 1)}


def _weight(shot: Shot) -> float:
    """Return for how much ground a capture has data. It is never 0, since a product may have no data at all."""
    return _ground(shot) * (1 if shot.data_share is None else max(shot.data_share, 1e-9))


def _ground(shot: Shot) -> float:
    """Return about how much ground was ordered of a capture.

    As in clipping, a place is within an outline if an odd number of edges pass west of it. That is measured along a
    fixed number of parallels, so tangled rings take no longer than others.
    """
    window, rings = window_of(shot), rings_of(shot)
    if not rings:
        return window.ground
    (x0, y0), (x1, y1) = (np.concatenate([np.roll(ring, by, axis=0) for ring in rings]).T for by in (0, 1))
    apart_deg = (window.north - window.south) / _PARALLELS
    lats = window.south + apart_deg * (np.arange(_PARALLELS)[:, None] + 0.5)
    with np.errstate(all="ignore"):  # An edge along a parallel crosses none.
        lons = np.sort(
            np.where((lats < y0) != (lats < y1), x0 + (lats - y0) * (x1 - x0) / (y1 - y0), x0.max())
        )
    within = float((lons[:, 1::2] - lons[:, :-1:2]).sum()) * apart_deg / lon_stretch(shot.lat)
    return min(within or math.inf, window.ground)


def _properties(
    fleet: Fleet, shown: Provenance, created_s: float, captures: Sequence[PlacedStep]
) -> dict[str, object]:
    def when(time_s: float) -> str:
        return f"{(fleet.epoch + timedelta(seconds=time_s)).replace(tzinfo=None).isoformat('T', 'seconds')}Z"

    shots = sorted(shown.shots, key=lambda shot: shot.time_s)
    satellites = sorted({shot.satellite for shot in shots})
    titles = fleet.titles | {step.node: step.title for step in captures if step.title}
    took_s = {
        step.node: step.end_s - step.start_s for step in sorted(captures, key=lambda step: step.start_s)
    }
    steepest = max(shots, key=lambda shot: shot.off_nadir_deg)
    return {
        "datetime": when(shots[0].time_s),
        "start_datetime": when(shots[0].time_s),
        "end_datetime": when(max(shot.time_s + took_s.get(shot.satellite, 0) for shot in shots)),
        "created": when(created_s),
        "constellation": fleet.name.lower(),
        **({"platform": titles.get(satellites[0], satellites[0])} if len(satellites) == 1 else {}),
        "view:off_nadir": round(steepest.off_nadir_deg, 2),
        "view:azimuth": round(steepest.azimuth_deg % 360, 2),
        **({} if shown.is_detections else _grid_properties(shown)),
        **_cloud_cover(shown),
        "overfly:satellites": satellites,
        "overfly:captures": [
            {
                "satellite": shot.satellite,
                "datetime": when(shot.time_s),
                "lat": shot.lat,
                "lon": shot.lon,
                "off_nadir": round(shot.off_nadir_deg, 2),
                "azimuth": round(shot.azimuth_deg % 360, 2),
                **({} if shot.cloud_percent is None else {"cloud_cover": shot.cloud_percent}),
            }
            for shot in shots
        ],
    }
