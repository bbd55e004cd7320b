"""Computes the bytes of captures and processing steps. Satellites use it, and `overfly check` repeats their work.

The same arguments give the same bytes, in any process on any machine. Different inputs, or the same ones in another
order, give different bytes.

A plan needs only an operation's cost, so a workload can be run before its algorithms are written. An operation that
is not installed then has a *stand-in*: a mosaic of its inputs, with the operation's own name in its lineage.

A product is clipped to the outlines of its captures. Its pixels have the size that was ordered, or else are as small as
its size allows for the ground that was captured, however that ground lies.

Built-in operations run in the caller's process. A plug-in is imported and run only in a child process.
"""

import faulthandler
import operator
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from functools import cache, partial
from typing import Any, cast

import msgspec
from msgspec.structs import replace

from overfly.imaging import conditions
from overfly.imaging.camera import Earth, photograph, window_of
from overfly.imaging.clipping import clipped, cropped_to_wanted, wholly_ordered
from overfly.imaging.clouds import cloud_percent, data_share, masked_of_wanted
from overfly.imaging.cog import write_cog
from overfly.imaging.encoding import decode, encode, is_capture, lineage_of, making_of, shots_in
from overfly.imaging.extent import extent_of
from overfly.imaging.feature_collection import write_collection
from overfly.imaging.grid import LONGEST_DEG_M, Grid, grid_over, union
from overfly.imaging.infrared import (
    WatchedEarth,
    with_blends_unmeasured,
    with_infrared_stated,
    with_lacking,
    without_stand_in,
)
from overfly.imaging.joining import join, with_missing_noted
from overfly.imaging.making import Making, making_after
from overfly.imaging.operations import Context, mosaic, orthorectify
from overfly.imaging.pixel_sizes import as_ordered_for, as_ordered_of, least_for_wanted
from overfly.imaging.plug_ins import Check, checked, limits_of
from overfly.imaging.products_read import is_product, is_whole_product, read_product
from overfly.imaging.provenance import TileMaking
from overfly.imaging.raster import (
    BANDS,
    Detections,
    Detector,
    Layers,
    Raster,
    Result,
    Shot,
    Words,
    as_pixels,
    blank,
)
from overfly.imaging.registry import BUILT_IN, check_signature, find_operation, not_installed, unload
from overfly.imaging.sightings import joined
from overfly.imaging.stored import RASTER_TAG, as_stored
from overfly.imaging.streamed import StreamedCapture, stream_capture
from overfly.imaging.terrain import Terrain
from overfly.imaging.tracebacks import described, print_traceback
from overfly.model.errors import InputError, OverflyError, SceneUnreadable
from overfly.model.fleets.fleet import Fleet, OpCost, Yield
from overfly.model.future import Future
from overfly.model.inputs.parameters import Parameters, Value, arguments_of
from overfly.model.jobs.job import MOSAIC, ORTHORECTIFY, Outline
from overfly.model.jobs.missing_ground import missing_in
from overfly.model.messaging.previews import COLOURS, MOST_PIXELS, Picture
from overfly.model.messaging.real_sizes import finds_bytes
from overfly.model.ports import PlugInCall
from overfly.processes.limited import LimitedProcess, Limits, Misbehaved
from overfly.processes.memory import growing_by_at_most
from overfly.weather.truth import cloud_cover

MEMORY_BYTES, MEMORY_PER_BYTE = 4e9, 12
"""The address space that a built-in operation may take, and the increase in that for each byte that it reads or writes.

Most of the first is for the empty pixels that a job may have, and few of those are ever touched.
"""

_Work = Callable[[list[Any], Context], Result]
_Run = Callable[[Callable[[], bytes]], bytes]


class PlugInProcess(LimitedProcess):
    """A child process that runs a plug-in operation. Any failure is raised as an OverflyError naming the operation."""

    def __init__(self, op: str, work: Callable[[], bytes], limits: Limits) -> None:
        super().__init__(work, limits)
        self._op = op

    def result(self) -> bytes:
        try:
            return super().result()
        except Misbehaved as error:
            raise OverflyError(f"the plug-in for {self._op} {error}") from None

    def settle(self, output: Future[bytes]) -> None:
        """Wait for the plug-in to finish, and complete `output` with its result or its error."""
        try:
            data = self.result()
        except OverflyError as error:
            output.fail(error)
        else:
            output.resolve(data)


class Imager:
    """Computes the output bytes of captures and processing steps.

    In its methods, `size_mb` is the output's size in the mission model, which `byte_scale` reduces to a real size. If
    `product` is true, the output is the job's final GeoTIFF or GeoJSON.
    """

    def __init__(self, fleet: Fleet, stand_ins: Collection[str] | None = None) -> None:
        """Run a mosaic in place of each operation in `stand_ins`, or by default of each one that is not installed."""
        self._stand_ins = not_installed(fleet.ops) if stand_ins is None else stand_ins
        self._pixels_per_mb = 1e6 / fleet.settings.byte_scale / BANDS
        self._settings = fleet.settings
        self._epoch = fleet.epoch
        self._ops = fleet.ops
        self._earth, self._averaged = _earth_of(fleet), _averaging_of(fleet)

    def capture(self, shot: Shot, size_mb: float, *, product: bool) -> bytes:
        if self._settings.is_large(size_mb):
            return b"".join(self.stream(shot, size_mb, product=product).chunks)
        return self._output(self._photograph(shot, self._pixels(size_mb)), b"", product)

    def stream(self, shot: Shot, size_mb: float, *, product: bool) -> StreamedCapture:
        """Return a capture as a stream that is rendered as it is read, for captures too large to hold in memory."""
        thumbnail = self._photograph(shot, 0)  # Its cloud is judged from this.
        return stream_capture(self._earth, thumbnail, self._pixels(size_mb), self._epoch, product=product)

    def preview(self, shot: Shot, size_mb: float) -> Picture:
        """Return a small picture of a capture, north-up. Its pixels are large, so none may reach past the order."""
        area = window_of(shot)
        grid = grid_over(area, min(self._pixels(size_mb), MOST_PIXELS))
        seen = as_pixels(self._earth.seen(grid, shot.time_s))[:, :, :COLOURS]
        clipped = seen * wholly_ordered(grid, shot)[..., None]
        return Picture(area.bbox, grid.width, grid.height, clipped.tobytes())

    def compute(
        self,
        op: str,
        inputs: Sequence[bytes],
        size_mb: float,
        *,
        product: bool,
        parameters: Parameters = (),
        pixel_m: float | None = None,
    ) -> bytes:
        """Run operation `op` and return its output.

        `inputs` are earlier steps' outputs, or other jobs' products, in the step's order.
        """
        call = PlugInCall(op, inputs, size_mb, product, parameters, pixel_m)
        if self.is_plug_in(op):
            return self.start_plug_in(call).result()
        work = partial(_stand_in, self._ops[op].yields) if op in self._stand_ins else partial(_built_in, op)
        planned_bytes = self._pixels(size_mb) * BANDS
        input_bytes = max(
            sum(map(len, inputs)), planned_bytes / self._ops[op].output_ratio if op in self._ops else 0
        )
        try:
            # A few bytes of a header can describe an image of any size.
            with growing_by_at_most(round(MEMORY_BYTES + MEMORY_PER_BYTE * (input_bytes + planned_bytes))):
                return self._apply(work, call)
        except (OverflyError, MemoryError, OSError):
            raise
        except (
            Exception
        ) as error:  # Any holder may have changed an input. That must cost its job, and not this node.
            raise OverflyError(f"{op} cannot work with its inputs: {error!r}") from error

    def run(self, call: PlugInCall) -> bytes:
        """Like `compute`, for a call that has come through a port."""
        return self.compute(
            call.op,
            call.inputs,
            call.size_mb,
            product=call.product,
            parameters=call.parameters,
            pixel_m=call.pixel_m,
        )

    def cloud_in(self, capture: bytes) -> float:
        return cloud_in(capture, self._earth)

    def is_plug_in(self, op: str) -> bool:
        return op not in BUILT_IN and op not in self._stand_ins

    def start_plug_in(
        self, call: PlugInCall, check: Check = checked, run: _Run = operator.call
    ) -> PlugInProcess:
        """Start a plug-in operation in a child process, and return that process without waiting for its result.

        A trial gives a `check` of its own for the plug-in's result, and a `run` that times the step in that process.
        """
        warm_up()  # Otherwise each child would compile the kernels again, within the plug-in's time.
        cost, input_bytes = self._ops[call.op], sum(map(len, call.inputs))

        def run_plug_in(inputs: list[Any], context: Context) -> Result:
            faulthandler.enable()
            inputs = [as_ordered_for(cost, it, context) for it in inputs]
            earth = WatchedEarth(context.earth)
            given = replace(context, earth=cast(Earth, earth), keeps_resolution=cost.yields == "detections")

            def attempt(read: Sequence[Any]) -> Result:
                operation = find_operation(call.op)
                read = [replace(it, unmeasured=None) if isinstance(it, Raster) else it for it in read]
                try:
                    result: object = operation(read, given, **self._arguments(call))
                except SceneUnreadable:  # That is not the plug-in's fault, and may pass.
                    raise
                except Exception as error:
                    print_traceback(error)
                    what = described(error, str(getattr(operation, "__module__", "")))
                    raise OverflyError(f"the plug-in for {call.op} failed: {what}") from error
                return check(call.op, result, cost, context, _shots_of(inputs), input_bytes)

            plain = without_stand_in(call.op, attempt, inputs, earth, partial(unload, call.op))
            if cost.each_tile and isinstance(plain, Detections):
                return replace(plain, detector=_detector(self._name_of(call), inputs))
            return as_ordered_of(call.op, plain, context)

        work = partial(run, partial(self._apply, run_plug_in, call))
        output_bytes = self._pixels(call.size_mb) * BANDS
        if cost.yields == "detections":
            output_bytes = max(output_bytes, finds_bytes(cost) * _count_of_shots(call.inputs))
        return PlugInProcess(call.op, work, limits_of(cost, input_bytes + output_bytes))

    def as_product(self, output: bytes) -> bytes:
        """Return the GeoTIFF or GeoJSON of a step's output."""
        return self._output(decode(output), b"", True)

    def _arguments(self, call: PlugInCall) -> dict[str, Value]:
        declared = self._ops[call.op].parameters if call.op in self._ops else {}
        return arguments_of(call.op, declared, call.parameters, "fleet file, [op]")

    def _name_of(self, call: PlugInCall) -> str:
        """Return the operation with all of its parameters, so that other values give another lineage."""
        arguments = dict(call.parameters) if call.op == MOSAIC else self._arguments(call)
        return call.op + (msgspec.json.encode(arguments).decode() if arguments else "")

    def _apply(self, work: _Work, call: PlugInCall) -> bytes:
        op, inputs, size_mb, product = call.op, call.inputs, call.size_mb, call.product
        lineage = lineage_of(self._name_of(call), inputs)
        is_join = op == MOSAIC and not call.pixel_m and all(map(is_whole_product, inputs))
        results = [
            read_product(data, with_quality=True) if is_join else self._decoded(data) for data in inputs
        ]
        shots = _shots_of(results)
        ground, sparse = extent_of([window_of(shot) for shot in shots])
        unlit = self._unlit(shots)
        minds_grains = (
            self._averaged is not None
            or (op in self._ops and self._ops[op].output_ratio > 1)
            or any(isinstance(given, Raster) and given.enlarged_from_deg for given in results)
        )
        makings = [making_of(data) for data in inputs]
        known = tuple(filter(None, makings)) if op in BUILT_IN and all(makings) else ()
        pixel_bytes = self._ops[op].bytes_per_pixel if op in self._ops else BANDS
        pixels = max(round(self._pixels(size_mb) * BANDS / pixel_bytes), least_for_wanted(results, ground))
        context = Context(pixels, self._earth, ground, unlit, self._averaged, known, pixel_bytes=pixel_bytes)
        if call.pixel_m:
            context = replace(context, pixel_deg=call.pixel_m / LONGEST_DEG_M)
        if is_join and (parts := [it for it in results if isinstance(it, Raster)]):
            ratio = self._ops[op].output_ratio if op in self._ops else 1
            result: Result = replace(join(parts, context.with_pixels(round(pixels / ratio))), shots=shots)
        else:
            result = replace(work(results, context), shots=shots)
            if op in BUILT_IN and isinstance(result, Raster):
                rasters = [it for it in results if isinstance(it, Raster)]
                result = with_blends_unmeasured(op, result, rasters, context)
        if minds_grains and isinstance(result, Raster):
            result = _with_grains_noted(result, results)
        making = None if call.pixel_m or is_join else making_after(op, context.pixels, makings, len(shots))
        if product and op == ORTHORECTIFY and isinstance(result, Raster) and _is_whole_tile(shots):
            tile = TileMaking(making, result.enlarged_from_deg)
            return self._output(result, lineage, product, tile=tile)
        missing = missing_in(op, call.parameters)
        return self._output(result, lineage, product, sparse=sparse, making=making, missing=missing)

    def _unlit(self, shots: Sequence[Shot]) -> frozenset[Shot]:
        """Where there is weather, only a capture in the dark has no note of its cloud."""
        has_weather = isinstance(self._earth, conditions.Conditions)
        return frozenset(shot for shot in shots if has_weather and shot.cloud_percent is None)

    def _decoded(self, data: bytes) -> Result:
        """Decode an input. A large capture's cloud was judged from a thumbnail, so it is measured here.

        Its real size may be a little under that which was planned. To measure a small one again changes nothing.
        The cloud of a shared tile is measured again too, since only the ground that is wanted of it counts.
        """
        result = decode(data)
        if isinstance(result, Raster) and result.unmeasured is not None and is_capture(data):
            result = with_lacking(
                result, result.unmeasured
            )  # A large one says only that it may lack the band.
        if is_product(data) and isinstance(result, Raster) and result.shots[0].wanted:
            is_noted = result.shots[0].cloud_percent is not None
            return _noting(result, *masked_of_wanted(result, self._earth)) if is_noted else result
        may_be_large = self._settings.is_large(2 * len(data) * self._settings.byte_scale / 1e6)
        if (
            may_be_large
            and isinstance(result, Raster)
            and is_capture(data)
            and result.shots[0].cloud_percent is not None
        ):
            return _with_cloud_noted(result, self._earth)
        return result

    def _photograph(self, shot: Shot, pixels: int) -> Raster:
        raster = with_infrared_stated(photograph(self._earth, _in_floats(shot), pixels), self._earth)
        if not isinstance(self._earth, conditions.Conditions) or self._earth.darkness(
            raster.grid, shot.time_s
        ):
            return raster
        return _with_cloud_noted(raster, self._earth)

    def _pixels(self, size_mb: float) -> int:
        return round(size_mb * self._pixels_per_mb)

    def _output(
        self,
        result: Result,
        lineage: bytes,
        product: bool,
        *,
        sparse: bool = False,
        making: Making | None = None,
        tile: TileMaking | None = None,
        missing: Outline = (),
    ) -> bytes:
        if isinstance(result, Detections):
            return write_collection(result, lineage) if product else encode(result, lineage)
        # Many viewers misplace a skewed GeoTIFF, so a product is always rectified.
        if isinstance(result, Raster) and product and not result.fits_its_area:
            context = Context(result.grid.width * result.grid.height, self._earth)
            result = with_blends_unmeasured(ORTHORECTIFY, orthorectify([result], context), [result], context)
        is_clipped = (sparse and result.grid.is_north_up) or (
            product and any(it.outline or it.wanted for it in result.shots)
        )
        is_raster = isinstance(result, Raster)
        if isinstance(result, Raster):
            result = as_stored(result) if product else replace(result, quality=None)
        if product and isinstance(result, Layers) and any(it.wanted for it in result.shots):
            result = cropped_to_wanted(result)
        if is_clipped:
            result = clipped(result)
        if not product:
            return encode(result, lineage, sparse=sparse, making=making)
        assert isinstance(result, Layers)
        if missing:
            result = with_missing_noted(result, missing)
        tags = self._earth.tags(result.grid, max(shot.time_s for shot in result.shots))
        tags |= {RASTER_TAG: "yes"} if is_raster and result.nodata else {}
        return write_cog(result, lineage, self._epoch, sparse=sparse, tags=tags, tile=tile)


def _with_cloud_noted(capture: Raster, earth: Earth) -> Raster:
    return _noting(capture, cloud_percent(capture, earth), data_share(capture))


def _noting(tile: Raster, cloud: float, share: float) -> Raster:
    cloud, share = round(cloud, 1), round(share, 4)
    shot = replace(tile.shots[0], cloud_percent=cloud, data_share=share if share < 1 else None)
    return replace(tile, shots=(shot,))


def _with_grains_noted(output: Raster, inputs: Sequence[Result]) -> Raster:
    own = {shot: output.grid.pixel_deg(shot.lat) for shot in output.shots}
    grains = dict(own)
    for given in inputs:
        for shot, grain_deg in given.grains_deg.items() if isinstance(given, Raster) else ():
            grains[shot] = max(grains[shot], grain_deg)
    return replace(output, enlarged_from_deg=() if grains == own else tuple(grains.values()))


def cloud_in(capture: bytes, earth: Earth | None = None) -> float:
    """Return the share of a capture that the mask finds to be cloud, to a tenth of a per cent."""
    raster = decode(capture)
    try:
        return round(cloud_percent(raster, earth), 1) if isinstance(raster, Raster) else 0.0
    except (ArithmeticError, IndexError, ValueError) as error:  # Any holder may have changed its grid.
        raise OverflyError(f"the cloud in its input cannot be measured: {error!r}") from error


def check_ops(fleet: Fleet, *, stand_ins: bool = False) -> None:
    """Raise InputError if an operation or the imagery that `fleet` names cannot be loaded.

    This finds the problem at startup, before a job fails on it. With `stand_ins`, operations that are not installed
    are allowed.
    """
    excused = not_installed(fleet.ops) if stand_ins else []
    for name, cost in fleet.ops.items():
        if name in BUILT_IN or name in excused:
            continue
        try:
            LimitedProcess(partial(_import_plug_in, name, cost), limits_of(cost, 0)).result()
        except OverflyError as error:
            raise InputError(str(error)) from None
        except Misbehaved as error:
            raise InputError(
                f"fleet file, [op] {name}: its plug-in cannot be loaded: its import {error}. "
                "Mend or reinstall that package, or raise its limits."
            ) from None
    if fleet.weather and fleet.weather.grib and (cover := cloud_cover(fleet)):
        cover.sample()  # Some faults show only in the values.
    if fleet.scenes:
        from overfly.imaging.imagery import Imagery  # loads GDAL, which other fleets can do without

        Imagery(fleet.scenes, fleet.epoch, fleet.settings.scene).check()


@cache
def warm_up() -> None:
    """Compile or load the numba image functions. Call this before forking, so that child processes share them."""
    context = Context(0, Terrain())
    raster = photograph(context.earth, Shot("", 0.0, 0.0, 0.0, 0.0, 0.0), context.pixels)
    for operation in BUILT_IN.values():
        operation([raster], context)
    cloud_percent(raster)
    conditions.warm_up(raster.words, raster.grid)


def _in_floats(shot: Shot) -> Shot:
    """Return `shot` with its numbers as canonical floats, so that equal shots encode to the same bytes.

    A shot that has been through JSON may have 5 for 5.0, or 0 for -0.0.
    """
    numbers = shot.lat, shot.lon, shot.time_s, shot.off_nadir_deg, shot.azimuth_deg
    lat, lon, time_s, off_nadir_deg, azimuth_deg = (number + 0.0 for number in numbers)
    outline = tuple(tuple((x + 0.0, y + 0.0) for x, y in ring) for ring in shot.outline)
    framing = outline, None if shot.baseline_s is None else shot.baseline_s + 0.0, shot.before_baseline
    boxes = tuple((w + 0.0, s + 0.0, e + 0.0, n + 0.0, t + 0.0) for w, s, e, n, t in shot.baseline_boxes)
    return Shot(shot.satellite, lat, lon, time_s, off_nadir_deg, azimuth_deg, *framing, baseline_boxes=boxes)


def _earth_of(fleet: Fleet) -> Earth:
    return conditions.Conditions(_surface_of(fleet), fleet) if fleet.weather else _surface_of(fleet)


def _surface_of(fleet: Fleet) -> Earth:
    return scenes_of(fleet) or Terrain()


def scenes_of(fleet: Fleet) -> Earth | None:
    """Return the fleet's own imagery, if it has any."""
    if not fleet.scenes:
        return None
    from overfly.imaging.imagery import Imagery  # loads GDAL, which other fleets can do without

    return Imagery(fleet.scenes, fleet.epoch, fleet.settings.scene)


def _averaging_of(fleet: Fleet) -> Callable[[Raster, Grid], Words] | None:
    if not fleet.scenes:
        return None
    from overfly.imaging.scenes.resampling import averaged  # loads GDAL, which other fleets can do without

    return averaged


def _shots_of(results: Sequence[Result]) -> tuple[Shot, ...]:
    return tuple(dict.fromkeys([shot for result in results for shot in result.shots]))


def _count_of_shots(inputs: Sequence[bytes]) -> int:
    shots = set[Shot]()
    for data in inputs:
        with suppress(Exception):  # Any holder may have changed an input. The step itself then says so.
            shots.update(shots_in(data))
    return len(shots)


def _is_whole_tile(shots: Sequence[Shot]) -> bool:
    return len(shots) == 1 and not (shots[0].outline or shots[0].wanted)


def _built_in(op: str, inputs: list[Any], context: Context) -> Result:
    """Run a built-in operation. `parse_job` has made sure that it gets rasters, or is a mosaic of detections."""
    if isinstance(inputs[0], Detections):
        return joined(inputs)
    return BUILT_IN[op](inputs, context)


def _stand_in(yields: Yield, inputs: list[Any], context: Context) -> Result:
    if yields == "detections":
        return Detections([])
    area = union([window_of(shot) for shot in _shots_of(inputs)])
    nothing = Raster(as_pixels(blank(grid := grid_over(area, 0))), grid, area)
    picture = mosaic([given for given in inputs if isinstance(given, Raster)] or [nothing], context)
    return picture if yields == "raster" else picture.layers


def _detector(name: str, inputs: Sequence[Result]) -> Detector | None:
    images = (given for given in inputs if not isinstance(given, Detections))
    pixel_deg = max((image.grid.pixel_deg(image.area.north) for image in images), default=0)
    return Detector(name, pixel_deg) if pixel_deg else None


def _import_plug_in(op: str, cost: OpCost) -> bytes:
    check_signature(op, find_operation(op), cost.parameters)
    return b""
