"""Captures cut from the user's own GeoTIFFs, named by `imagery` in the fleet file's `[overfly]` table.

Each file is a *scene* of one date. A capture shows, at each place, the latest scene that is not in its future, and
`change` compares that with the scene before. Scenes of one day, or of one overflight, are neighbours, and neither is
before the other. A lone scene needs no date, and is shown at all times.

GDAL does the reprojection: these products are the same bit for bit only under the same version of it.
"""

import hashlib
import json
import math
import warnings
from collections.abc import Iterator, Sequence
from contextlib import suppress
from datetime import datetime
from functools import cached_property
from pathlib import Path

import numpy as np
import rasterio
from msgspec.structs import replace
from numpy.typing import NDArray
from rasterio.errors import NotGeoreferencedWarning, RasterioError

from overfly.imaging.clouds import is_cloud, without_clouds
from overfly.imaging.grid import Grid
from overfly.imaging.raster import Raster, Words, as_pixels, blank
from overfly.imaging.scenes.resampling import affine_of as affine_of
from overfly.imaging.scenes.resampling import averaged
from overfly.imaging.scenes.scene import INFRARED_TAG, MIXED, UNKNOWN, Scene, unreadable
from overfly.imaging.shares import as_shares, whole_past
from overfly.model.errors import InputError, SceneUnreadable
from overfly.model.fleet import SceneKeys

_OVERFLIGHT_S = 3600
"""Scenes that are dated closer together than this are of one overflight, even on either side of midnight."""


class Imagery:
    """The Earth as the user's scenes show it. Outside them there is no data.

    Every node makes one as it starts, so making one never fails. A bad file fails the steps that need it.
    """

    def __init__(self, paths: Sequence[str], epoch: datetime, tables: Sequence[SceneKeys] = ()) -> None:
        self._tables = tables
        self._paths, self._epoch, self._epoch_s = [Path(path) for path in paths], epoch, epoch.timestamp()
        with suppress(SceneUnreadable):
            _ = self._latest_first  # Headers that are known spare other jobs, should a file be lost later.

    def check(self) -> list[str]:
        """Return a line on how each scene is read. Raise InputError if a fleet should not start with these scenes."""
        dated = [self._dated(path) for path in self._paths]
        if (first := min(dated, key=lambda entry: entry[0]))[0] > 0:
            raise InputError(
                f"{first[1].place} is the earliest scene, but is later than the fleet's `epoch`, so the first captures "
                "would be empty. Move the epoch, or add an earlier scene."
            )
        scenes = [scene for _, scene in sorted(dated, key=lambda entry: entry[0])]
        for scene in scenes:
            scene.check_pixels()
        if len(scenes) == 1:
            return [f"{scenes[0].path.name}: at all times; {scenes[0]}"]
        return [f"{scene.path.name}: from {scene.date:%Y-%m-%d %H:%M}; {scene}" for scene in scenes]

    @cached_property
    def _latest_first(self) -> list[tuple[float, Scene]]:
        """The scenes and their times. One whose header cannot be read might lie anywhere, so none can do without it."""
        dated = []
        for path in self._paths:
            try:
                dated.append(self._dated(path))
            except Exception as error:  # A damaged header may hold anything.
                raise unreadable(path) from error
        return sorted(dated, key=lambda entry: -entry[0])

    def _dated(self, path: Path) -> tuple[float, Scene]:
        scene = Scene(path, self._tables)
        return (scene.date - self._epoch).total_seconds() if len(self._paths) > 1 else -math.inf, scene

    def tags(self, grid: Grid, time_s: float) -> dict[str, str]:
        """Every scene that may show in the product counts, even if later ones hide it."""
        kinds = {
            scene.infrared
            for date_s, scene in self._latest_first
            if date_s <= time_s and scene.overlaps(grid)
        }
        if len(kinds) > 1:
            return {INFRARED_TAG: UNKNOWN if UNKNOWN in kinds else MIXED}
        return {INFRARED_TAG: kinds.pop()} if kinds else {}

    def seen(self, grid: Grid, time_s: float) -> Words:
        picture = blank(grid)
        for _, _, layer in self._layers(grid, time_s):
            np.copyto(picture, layer.words, where=picture == 0)
            if picture.all():
                break
        return picture

    def clouded(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        found, is_open = (
            np.zeros((grid.height, grid.width), np.bool_),
            np.ones((grid.height, grid.width), np.bool_),
        )
        for _, scene, layer in self._layers(grid, time_s):
            if (shown := is_open & layer.has_data).any():
                scene.check_infrared()
                found |= shown & (is_cloud(layer) | scene.blends_cloud(grid))
            if not (is_open := is_open & ~shown).any():
                break
        return found

    def hidden(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        return np.zeros((grid.height, grid.width), np.bool_)

    def as_of_s(self, time_s: float) -> float:
        return next((date_s for date_s, _ in self._latest_first if -math.inf < date_s <= time_s), time_s)

    def cloudless(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        return self._clear_ground(grid, time_s, present_s, before_shown=False)

    def shown(self, grid: Grid, time_s: float) -> Words:
        return self.seen(grid, time_s) * ~self.clouded(grid, time_s)

    def earlier(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        return self._clear_ground(grid, time_s, present_s, before_shown=True)

    def _clear_ground(
        self, grid: Grid, time_s: float, present_s: float | None, *, before_shown: bool
    ) -> Words:
        """Return each pixel from the latest scene in which it is clear.

        With `before_shown`, that scene must be of an earlier day than the one that a capture shows there.
        Specks that may be cloud leave a hole: if they are ground, an older scene would show an old change.
        With `present_s`, the ground between them fills that hole.
        """
        picture, is_open = blank(grid), np.ones((grid.height, grid.width), np.bool_)
        before_s = np.full(picture.shape, np.nan if before_shown else np.inf)
        for date_s, scene, layer in self._layers(grid, time_s):
            clear = without_clouds(layer)
            if (settled := is_open & (date_s < before_s) & (clear != 0)).any():
                scene.check_infrared()
                np.copyto(picture, clear, where=settled & ~(is_specked := scene.blends_cloud(grid)))
                if present_s is not None and (is_hole := settled & is_specked).any():
                    np.copyto(picture, self._between_specks(scene, grid, present_s), where=is_hole)
            midnight_s = date_s - (self._epoch_s + date_s) % 86_400
            before_s[layer.has_data & np.isnan(before_s)] = min(midnight_s, date_s - _OVERFLIGHT_S)
            if not (is_open := is_open & ~settled).any():
                break
        return picture

    def _between_specks(self, scene: Scene, grid: Grid, present_s: float) -> Words:
        """Return a scene by the ground that is clear both in it and at present, whether its specks are cloud or not."""
        fine = scene.read(scene.finer(grid) or grid)
        now = replace(fine, pixels=as_pixels(self.seen(fine.grid, present_s)))
        in_both = (without_clouds(fine) != 0) & (without_clouds(now) != 0)
        pictures = now.words, np.where(in_both, fine.words, now.words), as_shares(in_both) * now.has_data
        means = (averaged(replace(fine, pixels=as_pixels(picture)), grid) for picture in pictures)
        return whole_past(self.seen(grid, present_s), *means)

    def _layers(self, grid: Grid, time_s: float) -> Iterator[tuple[float, Scene, Raster]]:
        for date_s, scene in self._latest_first:
            if date_s <= time_s and scene.overlaps(grid):
                yield date_s, scene, scene.read(grid)


def sidecar_checksum(paths: Sequence[str]) -> str:
    """Return a checksum of what sidecars can say of these scenes. Not of their bytes, since viewers rewrite them."""
    digest = hashlib.sha256()
    for path in paths:
        with (
            suppress(RasterioError),
            warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
            rasterio.open(path) as file,
        ):
            place = list(file.transform)[:6], file.crs.to_epsg() if file.crs else None
            digest.update(
                json.dumps([place, file.scales, file.offsets, file.nodata, file.descriptions]).encode()
            )
            for mask in (name for name in file.files if name.lower().endswith(".msk")):
                digest.update(Path(mask).read_bytes())
    return digest.hexdigest()
