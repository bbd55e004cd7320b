"""Computes the bytes of captures and processing steps. Satellites use it, and `overfly check` repeats their work.

The same arguments give the same bytes, in any process on any machine. Different inputs, or the same ones in another
order, give different bytes.

A plan needs only an operation's cost, so a workload can be run before its algorithms are written. An operation that
is not installed then has a *stand-in*: a mosaic of its inputs, with the operation's own name in its lineage.

Built-in operations run in the caller's process. A plug-in is imported and run only in a child process.
"""

from collections.abc import Callable, Collection, Sequence
from functools import cache, partial

from msgspec.structs import replace

from overfly.imaging.camera import Earth, photograph
from overfly.imaging.cog import write_cog
from overfly.imaging.encoding import decode, encode, lineage_of
from overfly.imaging.grid import grid_over
from overfly.imaging.operations import Context, Operation, mosaic, orthorectify
from overfly.imaging.plug_ins import checked, limits_of
from overfly.imaging.raster import BANDS, Raster, Shot
from overfly.imaging.registry import BUILT_IN, find_operation, not_installed
from overfly.imaging.streamed import StreamedCapture, stream_capture
from overfly.imaging.terrain import Terrain
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.ports import PlugInCall
from overfly.processes.limited import LimitedProcess, Limits, Misbehaved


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
    `product` is true, the output is the job's final GeoTIFF.
    """

    def __init__(self, fleet: Fleet, stand_ins: Collection[str] | None = None) -> None:
        """Run a mosaic in place of each operation in `stand_ins`, or by default of each one that is not installed."""
        self._stand_ins = not_installed(fleet.ops) if stand_ins is None else stand_ins
        self._pixels_per_mb = 1e6 / fleet.settings.byte_scale / BANDS
        self._settings = fleet.settings
        self._ops = fleet.ops
        self._earth = _earth_of(fleet)

    def capture(self, shot: Shot, size_mb: float, *, product: bool) -> bytes:
        if self._settings.is_large(size_mb):
            return b"".join(self.stream(shot, size_mb, product=product).chunks)
        context = self._context(size_mb)
        return _output(photograph(self._earth, _in_floats(shot), context.pixels), b"", context, product)

    def stream(self, shot: Shot, size_mb: float, *, product: bool) -> StreamedCapture:
        """Return a capture as a stream that is rendered as it is read, for captures too large to hold in memory."""
        return stream_capture(self._earth, _in_floats(shot), self._context(size_mb).pixels, product=product)

    def compute(self, op: str, inputs: Sequence[bytes], size_mb: float, *, product: bool) -> bytes:
        """Run operation `op` and return its output.

        `inputs` are earlier steps' outputs, in the step's order. An input cannot be a finished GeoTIFF product.
        """
        if self.is_plug_in(op):
            return self.start_plug_in(PlugInCall(op, inputs, size_mb, product)).result()
        return self._apply(mosaic if op in self._stand_ins else BUILT_IN[op], op, inputs, size_mb, product)

    def is_plug_in(self, op: str) -> bool:
        return op not in BUILT_IN and op not in self._stand_ins

    def start_plug_in(self, call: PlugInCall) -> PlugInProcess:
        """Start a plug-in operation in a child process, and return that process without waiting for its result."""
        warm_up()  # Otherwise each child would compile the kernels again, within the plug-in's time.
        operation = partial(_run_plug_in, call.op)
        work = partial(self._apply, operation, call.op, call.inputs, call.size_mb, call.product)
        real_bytes = sum(map(len, call.inputs)) + self._context(call.size_mb).pixels * BANDS
        return PlugInProcess(call.op, work, limits_of(self._ops[call.op], real_bytes))

    def _apply(
        self, operation: Operation, op: str, inputs: Sequence[bytes], size_mb: float, product: bool
    ) -> bytes:
        rasters, context = [decode(data) for data in inputs], self._context(size_mb)
        shots = tuple(dict.fromkeys([shot for raster in rasters for shot in raster.shots]))
        result = replace(operation(rasters, context), shots=shots)
        return _output(result, lineage_of(op, inputs), context, product)

    def _context(self, size_mb: float) -> Context:
        return Context(round(size_mb * self._pixels_per_mb), self._earth)


def check_ops(fleet: Fleet, *, stand_ins: bool = False) -> None:
    """Raise InputError if an operation or the imagery file that `fleet` names cannot be loaded.

    This finds the problem at startup, before a job fails on it. With `stand_ins`, operations that are not installed
    are allowed.
    """
    excused = not_installed(fleet.ops) if stand_ins else []
    for name, cost in fleet.ops.items():
        if name in BUILT_IN or name in excused:
            continue
        try:
            LimitedProcess(partial(_import_plug_in, name), limits_of(cost, 0)).result()
        except OverflyError as error:
            raise InputError(str(error)) from None
        except Misbehaved as error:
            raise InputError(
                f"fleet file, [op] {name}: its plug-in cannot be loaded: its import {error}. "
                "Mend or reinstall that package, or raise its limits."
            ) from None
    _earth_of(fleet)


@cache
def warm_up() -> None:
    """Compile or load the numba image functions. Call this before forking, so that child processes share them."""
    context = Context(0, Terrain())
    raster = photograph(context.earth, Shot("", 0.0, 0.0, 0.0, 0.0, 0.0), context.pixels)
    for operation in BUILT_IN.values():
        operation([raster], context)


def _in_floats(shot: Shot) -> Shot:
    """Return `shot` with its numbers as canonical floats, so that equal shots encode to the same bytes.

    A shot that has been through JSON may have 5 for 5.0, or 0 for -0.0.
    """
    numbers = shot.lat, shot.lon, shot.time_s, shot.off_nadir_deg, shot.azimuth_deg
    return Shot(shot.satellite, *[float(number) + 0.0 for number in numbers])


def _earth_of(fleet: Fleet) -> Earth:
    if not fleet.settings.imagery:
        return Terrain()
    from overfly.imaging.imagery import Imagery  # loads GDAL, which other fleets can do without

    return Imagery(fleet.settings.imagery)


def _output(raster: Raster, lineage: bytes, context: Context, product: bool) -> bytes:
    if not product:
        return encode(raster, lineage)
    # Many viewers misplace a skewed GeoTIFF, so a product is always rectified.
    if raster.grid != grid_over(raster.area, context.pixels):
        raster = replace(orthorectify([raster], context), shots=raster.shots)
    return write_cog(raster, lineage)


def _import_plug_in(op: str) -> bytes:
    find_operation(op)
    return b""


def _run_plug_in(op: str, inputs: Sequence[Raster], context: Context) -> Raster:
    operation = find_operation(op)
    try:
        result: object = operation(inputs, context)
    except Exception as error:
        raise OverflyError(f"the plug-in for {op} failed: {error!r}") from error
    return checked(op, result, context.pixels)
