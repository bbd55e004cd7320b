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
from copy import copy
from datetime import datetime
from functools import cached_property
from itertools import takewhile
from pathlib import Path

import numpy as np
import rasterio
from numpy.typing import NDArray
from rasterio.errors import NotGeoreferencedWarning, RasterioError

from overfly.imaging.camera import Cloudiness
from overfly.imaging.clipping import centred_in
from overfly.imaging.clouds import without
from overfly.imaging.grid import Grid
from overfly.imaging.raster import Raster, Shot, Words, blank
from overfly.imaging.scenes.pairs import by_shared_ground
from overfly.imaging.scenes.resampling import affine_of as affine_of
from overfly.imaging.scenes.scene import MEASURED, MIXED, UNKNOWN, Scene, unreadable
from overfly.imaging.stored import INFRARED_TAG
from overfly.model.errors import InputError, SceneUnreadable
from overfly.model.fleets.fleet import SceneKeys

_OVERFLIGHT_S = 3600
"""Scenes that are dated closer together than this are of one overflight, even on either side of midnight."""


class Imagery:
    """The Earth as the user's scenes show it. Outside them there is no data.

    Every node makes one as it starts, so making one never fails. A bad file fails the steps that need it.
    """

    def __init__(self, paths: Sequence[str], epoch: datetime, tables: Sequence[SceneKeys] = ()) -> None:
        self._tables = tables
        self._shot: Shot | None = None
        """If only the ground of one capture needs near infrared, that capture."""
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

    def ground_of(self, shot: Shot) -> "Imagery":
        ground = copy(self)
        ground._shot = shot
        return ground

    def _shows_vegetation(self, scene: Scene, grid: Grid, pixels: NDArray[np.bool_]) -> bool:
        """Return whether a scene has near infrared. Raise OverflyError if it has none, and `pixels` need it."""
        if scene.infrared != MEASURED and (not self._shot or (pixels & centred_in(grid, self._shot)).any()):
            scene.check_infrared()
        return scene.infrared == MEASURED

    def tags(self, grid: Grid, time_s: float) -> dict[str, str]:
        """Every scene that may show in the product counts, even if later ones hide it."""
        kinds = {scene.infrared for _, scene in self._overlapping(grid, time_s)}
        if len(kinds) > 1:
            return {INFRARED_TAG: UNKNOWN if UNKNOWN in kinds else MIXED}
        return {INFRARED_TAG: kinds.pop()} if kinds else {}

    def may_lack_infrared(self, grid: Grid, time_s: float) -> bool:
        return any(scene.lacks_infrared for _, scene in self._overlapping(grid, time_s))

    def lacks_infrared(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        """If all the scenes lack it, so does the ground outside them."""
        kinds = {scene.lacks_infrared for _, scene in self._overlapping(grid, time_s)}
        found = np.full((grid.height, grid.width), kinds == {True})
        for scene, _, is_on_top in self._on_top(grid, time_s) if len(kinds) > 1 else ():
            found[is_on_top] = scene.lacks_infrared
        return found

    def unstated(self, grid: Grid, time_s: float, *, earlier: bool = False) -> NDArray[np.bool_]:
        """Where no scene is earlier, the one that is shown counts."""
        kinds = {not scene.states_cloud for _, scene in self._overlapping(grid, time_s)}
        found = np.full((grid.height, grid.width), any(kinds))
        is_open, before_s = np.ones(found.shape, np.bool_), np.full(found.shape, np.nan)
        for date_s, scene, layer in self._layers(grid, time_s) if len(kinds) > 1 else ():
            is_shown = layer.has_data & np.isnan(before_s)
            settled = is_open & layer.has_data & (date_s < before_s) if earlier else is_shown
            found[is_shown | settled], before_s[is_shown] = not scene.states_cloud, self._day_before_s(date_s)
            if not (is_open := is_open & ~settled).any():
                break
        return found

    def seen(self, grid: Grid, time_s: float) -> Words:
        picture = blank(grid)
        for _, layer, is_on_top in self._on_top(grid, time_s):
            np.copyto(picture, layer.words, where=is_on_top)
        return picture

    def clouded(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        found = np.zeros((grid.height, grid.width), np.bool_)
        for scene, layer, is_on_top in self._on_top(grid, time_s):
            if self._shows_vegetation(scene, grid, is_on_top):
                found |= is_on_top & (scene.cloud_in(layer) | scene.blends_cloud(grid))
            else:
                found |= is_on_top
        return found

    def patched(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        found = np.zeros((grid.height, grid.width), np.bool_)
        for scene, _, is_on_top in self._on_top(grid, time_s):
            found |= is_on_top & scene.has_gaps(grid)
        return found

    @property
    def states_cloud(self) -> bool:
        return any(table.cloud for table in self._tables)

    def sky(self, grid: Grid, time_s: float) -> NDArray[np.uint8]:
        sky = np.zeros((grid.height, grid.width), np.uint8)
        for scene, _, is_on_top in self._on_top(grid, time_s):
            cloud = scene.stated_cloud(grid)
            sky[is_on_top] = (
                Cloudiness.UNSTATED
                if cloud is None
                else np.where(cloud, Cloudiness.CLOUD, Cloudiness.CLEAR)[is_on_top]
            )
        return sky

    def covers(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        return np.asarray(self.seen(grid, time_s) != 0)

    def as_of_s(self, time_s: float) -> float:
        return next((date_s for date_s, _ in self._latest_first if -math.inf < date_s <= time_s), time_s)

    def cloudless(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        """Through a gap in the later scenes a capture shows this same ground, which is no sign that it is unchanged."""
        picture, _ = self._clear_ground(grid, time_s, present_s, before_shown=False)
        if present_s is not None and self.as_of_s(present_s) > time_s:
            is_reached, has_data = np.zeros((2, *picture.shape), np.bool_)
            for _, scene, layer in takewhile(lambda it: it[0] > time_s, self._layers(grid, present_s)):
                is_reached, has_data = is_reached | scene.reaches(grid), has_data | layer.has_data
            picture[is_reached & ~has_data] = 0
        return picture

    def shown(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        picture, is_clear = blank(grid), ~self.clouded(grid, time_s)
        for scene, layer, is_on_top in self._on_top(grid, time_s):
            wanted = is_on_top & is_clear
            np.copyto(picture, self._comparable(scene, grid, layer.words, wanted, present_s), where=wanted)
        return picture

    def earlier(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        """If the first scene of a place is shown at `time_s`, it is that place's past once a later one is shown."""
        picture, has_past = self._clear_ground(grid, time_s, present_s, before_shown=True)
        if present_s is not None and self.as_of_s(present_s) > time_s and not has_past.all():
            is_later = np.zeros(picture.shape, np.bool_)
            for date_s, _, layer in takewhile(lambda it: it[0] > time_s, self._layers(grid, present_s)):
                is_later |= layer.has_data & (self._day_before_s(date_s) > self.as_of_s(time_s))
            np.copyto(picture, self.cloudless(grid, time_s, present_s), where=is_later & ~has_past)
        return picture

    def _day_before_s(self, date_s: float) -> float:
        """Return the time before which a scene must be dated, if it is to be earlier than one of `date_s`."""
        return min(date_s - (self._epoch_s + date_s) % 86_400, date_s - _OVERFLIGHT_S)

    def _clear_ground(
        self, grid: Grid, time_s: float, present_s: float | None, *, before_shown: bool
    ) -> tuple[Words, NDArray[np.bool_]]:
        """Return each pixel from the latest scene that has it, and where any scene is early enough.

        With `before_shown`, that scene must be of an earlier day than the one that a capture shows there.
        Its cloud leaves a hole, since an older scene would show a change from before the baseline, or hide a later one.
        """
        picture, is_open = blank(grid), np.ones((grid.height, grid.width), np.bool_)
        before_s = np.full(picture.shape, np.nan if before_shown else np.inf)
        has_past = np.zeros(picture.shape, np.bool_)
        for date_s, scene, layer in self._layers(grid, time_s):
            has_past |= date_s < before_s
            clear = without(layer, scene.cloud_in(layer))
            settled = is_open & (date_s < before_s) & layer.has_data
            if (wanted := settled & (clear != 0)).any() and self._shows_vegetation(scene, grid, wanted):
                clear *= ~scene.blends_cloud(grid)
                np.copyto(picture, self._comparable(scene, grid, clear, wanted, present_s), where=wanted)
            before_s[layer.has_data & np.isnan(before_s)] = self._day_before_s(date_s)
            if not (is_open := is_open & ~settled).any():
                break
        return picture, has_past

    def _comparable(
        self, scene: Scene, grid: Grid, words: Words, wanted: NDArray[np.bool_], present_s: float | None
    ) -> Words:
        """Return a scene's `words`, with each pixel of the same ground as in the scene that is shown at `present_s`."""
        if present_s is not None:
            for later, layer, is_on_top in self._on_top(grid, present_s):
                if later is not scene and (is_paired := wanted & is_on_top).any():
                    words = np.where(
                        is_paired, by_shared_ground(scene, words, later, layer, is_paired), words
                    )
        return words

    def _on_top(self, grid: Grid, time_s: float) -> Iterator[tuple[Scene, Raster, NDArray[np.bool_]]]:
        """Yield each scene that a capture shows, with its picture and the pixels that it gives."""
        is_open = np.ones((grid.height, grid.width), np.bool_)
        for _, scene, layer in self._layers(grid, time_s):
            if (is_on_top := is_open & layer.has_data).any():
                yield scene, layer, is_on_top
            if not (is_open := is_open & ~is_on_top).any():
                break

    def _layers(self, grid: Grid, time_s: float) -> Iterator[tuple[float, Scene, Raster]]:
        return ((date_s, scene, scene.read(grid)) for date_s, scene in self._overlapping(grid, time_s))

    def _overlapping(self, grid: Grid, time_s: float) -> Iterator[tuple[float, Scene]]:
        return ((date_s, it) for date_s, it in self._latest_first if date_s <= time_s and it.overlaps(grid))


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
