"""The metadata that every product carries, from which its STAC item and its quick look are made."""

import math
from typing import Literal

from msgspec import UNSET, Struct, UnsetType

from overfly.imaging.camera import window_of
from overfly.imaging.grid import KM_PER_DEG, Bounds, union
from overfly.imaging.making import Making
from overfly.imaging.raster import Detections, Layers, Shot

_INFINITIES: dict[float, Literal["inf", "-inf"]] = {math.inf: "inf", -math.inf: "-inf"}


class TileMaking(Struct, frozen=True):
    """What the product of one rectified tile keeps, so that another job's steps can go on as if it were their own."""

    making: Making | None
    enlarged_from_deg: tuple[float, ...]


class Provenance(Struct, frozen=True):
    """What a product shows, and what it was made from. Detections have no pixels and no bands."""

    bounds: Bounds
    width: int
    height: int
    bands: tuple[str, ...]
    shots: tuple[Shot, ...]
    lineage: str
    """A digest of every operation and input behind the product."""
    data_type: str = "uint8"
    nodata: float | Literal["inf", "-inf"] | None = 0
    """None stands for NaN, which JSON lacks, as it does the infinities."""
    scales: tuple[float, ...] = (1, 1, 1, 1)
    offsets: tuple[float, ...] = (0, 0, 0, 0)
    tile: TileMaking | UnsetType = UNSET

    @property
    def is_detections(self) -> bool:
        return not self.bands

    @property
    def pixel_m(self) -> float:
        """The longer side of a pixel on the ground."""
        wide, tall = self.bounds.sides_deg
        return 1000 * KM_PER_DEG * max(wide / self.width, tall / self.height)


def provenance_of(product: Layers | Detections, lineage: bytes, tile: TileMaking | None = None) -> Provenance:
    if isinstance(product, Detections):
        area = union([window_of(shot) for shot in product.shots])
        return Provenance(area, 0, 0, (), product.shots, lineage.hex(), "", None, (), ())
    return Provenance(
        product.area,
        product.grid.width,
        product.grid.height,
        tuple(band.name for band in product.bands),
        product.shots,
        lineage.hex(),
        product.values.dtype.name,
        None if math.isnan(product.nodata) else _INFINITIES.get(product.nodata, product.nodata),
        tuple(band.scale for band in product.bands),
        tuple(band.offset for band in product.bands),
        tile or UNSET,
    )
