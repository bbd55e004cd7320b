"""Keeps the green that stands in for a missing near infrared out of every product.

The cloud mask needs a fourth band to tell water, and every recipe has that mask. So between steps, a capture of a scene
with three bands has a copy of green there, and its shot says so. If only some pixels have such a copy, the raster
states which, and each built-in step passes that on. A plug-in is run with other stand-ins, which shows where they go.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from overfly.imaging.camera import Earth
from overfly.imaging.encoding import encode
from overfly.imaging.grid import Grid
from overfly.imaging.operations import Context, masked_by, mosaic
from overfly.imaging.raster import NEAR_INFRARED, Raster, Result, Words, as_pixels
from overfly.imaging.stored import with_unmeasured
from overfly.imaging.windows import centres, infrared_gaps
from overfly.model.errors import OverflyError
from overfly.model.jobs.job import CLOUD_MASK

_SPECKS_APART = 11
_MEASURED, _UNMEASURED = 0x01010101, 0xFFFFFFFF
_Run = Callable[[Sequence[Result]], Result]
_Plane = NDArray[np.uint8]
_StandIn = Callable[[int, int], _Plane]


def with_infrared_stated(capture: Raster, earth: Earth) -> Raster:
    """Return a raw capture that says which pixels of its window lack near infrared."""
    if not earth.may_lack_infrared(capture.grid, time_s := capture.shots[0].time_s):
        return capture
    return with_lacking(capture, earth.lacks_infrared(capture.grid, time_s))


def with_lacking(capture: Raster, lacking: NDArray[np.bool_]) -> Raster:
    """Return a raw capture that says that these pixels lack near infrared.

    The camera also sees ground around the window. If only that lacks the band, it is cut out, so that no step blends
    its green into the rest.
    """
    grid, area, [shot] = capture.grid, capture.area, capture.shots
    lons, lats = centres(grid, area.west)
    wide = abs(grid.lon_per_column) + abs(grid.lon_per_row)
    tall = abs(grid.lat_per_column) + abs(grid.lat_per_row)
    is_between = (lons > area.west - wide) & (lons < area.east + wide)
    if (lacking & is_between & (lats > area.south - tall) & (lats < area.north + tall)).any():
        return with_unmeasured(replace(capture, shots=(replace(shot, lacks_infrared=True),)), lacking)
    pixels = as_pixels(np.where(lacking, 0, capture.words))
    return replace(capture, pixels=pixels, shots=(replace(shot, lacks_infrared=False),), unmeasured=None)


def unmeasured_in(raster: Raster) -> NDArray[np.bool_]:
    """Return the pixels whose near infrared was not measured. A product may have none beyond its shots' boxes too."""
    if raster.unmeasured is not None:
        return raster.unmeasured
    gaps = infrared_gaps(raster)
    found = np.asarray((raster.pixels[..., 3] == 0) & bool(gaps))
    for box in gaps:
        found[box] = True
    return found


def marks_of(raster: Raster) -> Raster:
    """Return a raster with the same holes, which is white where `raster` has no near infrared, and else black."""
    marks = np.where(unmeasured_in(raster), _UNMEASURED, _MEASURED) * raster.has_data
    return replace(raster, pixels=as_pixels(marks.astype(np.uint32)))


def is_marked_in(marks: Words) -> NDArray[np.bool_]:
    """Return the pixels into which resampling has blended any of the white that `marks_of` gave."""
    return np.asarray(marks > _MEASURED)


def with_blends_unmeasured(op: str, result: Raster, inputs: Sequence[Raster], context: Context) -> Raster:
    """Return a built-in step's picture, in which no pixel counts as measured if a stand-in was blended into it."""
    has_none = result.all_shots_lack_infrared and all(it.unmeasured is None for it in inputs)
    if has_none or not infrared_gaps(result):
        return result
    marks = list(map(marks_of, inputs))
    blended = masked_by(inputs, marks, context) if op == CLOUD_MASK else mosaic(marks, context)
    return with_unmeasured(result, is_marked_in(blended.words))


class WatchedEarth:
    """The `Earth` of a plug-in. It notes if `seen` has given a stand-in for near infrared, and can give another."""

    def __init__(self, earth: Earth) -> None:
        self._earth, self.has_lacked = earth, False
        self.stand_in: _StandIn | None = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._earth, name)

    def seen(self, grid: Grid, time_s: float) -> Words:
        words = self._earth.seen(grid, time_s)
        if (lacking := self._earth.lacks_infrared(grid, time_s) & (words != 0)).any():
            self.has_lacked = True
            if self.stand_in:
                np.copyto(
                    as_pixels(words := words.copy())[..., 3], self.stand_in(*words.shape), where=lacking
                )
        return words


def without_stand_in(
    op: str, run: _Run, inputs: Sequence[Result], earth: WatchedEarth, rewind: Callable[[], None]
) -> Result:
    """Return what a plug-in makes of `inputs`, or raise `OverflyError` if that depends on a band which is lacking.

    Nothing says which bands a plug-in reads. So it then runs again with very different stand-ins, and must agree.
    `rewind` undoes what a run has left behind, such as a count or the state of a random generator.
    """
    result = run(inputs)
    if not (_have_gaps(inputs) or earth.has_lacked):
        return result

    def run_afresh(read: Sequence[Result]) -> Result:
        rewind()
        return run(read)

    if agreed := _if_agreed(result, run, inputs, earth):
        return agreed
    if not _is_same(result, run(inputs)):
        if agreed := _if_agreed(result, run_afresh, inputs, earth):
            return agreed
        if not _is_same(result, run_afresh(inputs)):
            raise OverflyError(
                f"the plug-in for {op} gives another result each time that it is called, so it cannot be tried on a "
                "scene without near infrared. Make its result depend only on its arguments"
            )
    raise OverflyError(
        f"the plug-in for {op} needs near infrared, and the scene has none. An operator must give it that band"
    )


def _have_gaps(inputs: Sequence[Result]) -> bool:
    return any(isinstance(it, Raster) and infrared_gaps(it) for it in inputs)


def _if_agreed(result: Result, run: _Run, inputs: Sequence[Result], earth: WatchedEarth) -> Result | None:
    """Return `result` if each stand-in gives it too.

    A fourth band that only passes the stand-in on may differ. The result then states where, or else its shots do.
    """

    def run_with(stand_in: _StandIn, read: Sequence[Result]) -> Result:
        earth.stand_in = stand_in
        again = run([_with(stand_in, it) if isinstance(it, Raster) else it for it in read])
        earth.stand_in = None
        return again

    if not (isinstance(result, Raster) and result.measure == NEAR_INFRARED):
        return result if all(_is_same(result, run_with(it, inputs)) for it in _STAND_INS) else None
    shots, differs = [shot for it in inputs for shot in it.shots], np.zeros(result.words.shape, np.bool_)
    for stand_in in _STAND_INS:
        again = run_with(stand_in, inputs)
        if not (isinstance(again, Raster) and np.array_equal(result.pixels[..., :3], again.pixels[..., :3])):
            return None
        differs |= result.pixels[..., 3] != again.pixels[..., 3]
    if differs.any() and earth.has_lacked and not all(shot.lacks_infrared for shot in shots):
        return None
    if not _have_gaps(inputs):
        return result
    is_stated = any(isinstance(it, Raster) and it.unmeasured is not None for it in inputs)
    is_mixed = is_stated or not all(shot.lacks_infrared for shot in shots)
    # It may only have left out the pixels that lack the band, so the others are changed too.
    is_own = not differs.any() and result.has_data.any()
    if is_own and (not is_mixed or _is_same(result, run_with(_white, list(map(_whitened, inputs))))):
        return replace(result, measure="measurement")  # Its fourth band is its own, and must not be emptied.
    return with_unmeasured(replace(result, shots=tuple(shots)), differs) if is_mixed else result


def _whitened(given: Result) -> Result:
    if not (isinstance(given, Raster) and given.measure == NEAR_INFRARED):
        return given
    pixels = as_pixels(given.words | np.uint32(0xFF000000) * given.has_data)
    pixels.setflags(write=False)
    return replace(given, pixels=pixels)


def _is_same(one: Result, other: Result) -> bool:
    return encode(one, b"") == encode(other, b"")


def _with(stand_in: _StandIn, raster: Raster) -> Raster:
    pixels = raster.pixels.copy()
    for box in infrared_gaps(raster):
        is_lacking = raster.words[box] != 0 if raster.unmeasured is None else raster.unmeasured[box]
        np.copyto(pixels[box][..., 3], stand_in(*is_lacking.shape), where=is_lacking)
    pixels.setflags(write=False)
    return replace(raster, pixels=pixels)


def _specks(height: int, width: int) -> _Plane:
    """Black with white specks moves what looks for dark ground, or for contrast."""
    specks = np.ones((height, width), np.uint8)
    specks[::_SPECKS_APART, ::_SPECKS_APART] = 255
    return specks


def _white(height: int, width: int) -> _Plane:
    """White moves what looks for bright ground, however large that must be."""
    return np.full((height, width), 255, np.uint8)


def _ramp(height: int, width: int) -> _Plane:
    """A ramp from corner to corner moves what looks for values between two bounds."""
    return np.add.outer(np.linspace(0.5, 127.5, height), np.linspace(0.5, 127.5, width)).astype(np.uint8)


_STAND_INS = _specks, _white, _ramp
