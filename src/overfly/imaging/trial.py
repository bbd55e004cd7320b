"""Runs a plug-in once on a piece of a scene, and measures its cost.

The scene is read as a fleet's `imagery` is, and the step runs as on a node: in a child process, within its limits, and
with the same checks of its result.
"""

import inspect
import math
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from overfly.imaging.encoding import decode, encode
from overfly.imaging.grid import KM_PER_DEG, MAX_ACROSS_KM, Bounds, grid_over, wrap_lon
from overfly.imaging.imager import Imager, PlugInProcess
from overfly.imaging.operations import Context
from overfly.imaging.plug_ins import KINDS, checked, limits_of
from overfly.imaging.raster import Detections, Layers, Raster, Result, Shot
from overfly.imaging.registry import check_signature, find_operation
from overfly.imaging.scenes.scene import Scene
from overfly.model import codec
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleets.fleet import MOST_FINDS_MB, Fleet, OpCost, Yield
from overfly.model.inputs.parameters import Parameters, Value, arguments_of, parameters_of
from overfly.model.messaging.real_sizes import finds_bytes
from overfly.model.ports import PlugInCall

_UNDECLARED = OpCost(1, 1)
_ANY_RATIO = 1e6


class Trial(NamedTuple):
    cost: OpCost
    """The plug-in's entry for the fleet file, with what was measured and the parameters that it had."""
    took_s: float
    """The step's time, without the import of the plug-in's module."""
    result: Result
    product: Callable[[], bytes]


def sample_of(scene: Scene, most_pixels: int) -> Raster:
    """Return the middle of a scene at its own resolution, as a rectified tile. It is no wider than an order may be."""
    box, widest_deg = scene.bounds, MAX_ACROSS_KM / KM_PER_DEG
    share = min(1, math.sqrt(most_pixels / scene.pixels), widest_deg / max(box.sides_deg))
    lon, lat = (box.west + box.east) / 2, (box.south + box.north) / 2
    wide, tall = share * (box.east - box.west), share * (box.north - box.south)
    west = wrap_lon(lon - wide / 2)
    area = Bounds(west, lat - tall / 2, west + wide, lat + tall / 2)
    ring = (west, area.south), (area.east, area.south), (area.east, area.north), (west, area.north)
    shot = Shot("trial", lat, west + wide / 2, 0, 0, 0, (ring,), lacks_infrared=scene.lacks_infrared)
    raster = replace(scene.read(grid_over(area, round(scene.pixels * share**2))), area=area, shots=(shot,))
    if not raster.has_data.any():
        part = "" if share == 1 else " in its middle; raise --pixels, or cut out a part with `rio clip`"
        raise InputError(f"{scene.place} has no data{part}")
    return raster


def try_plug_in(op: str, sample: Raster, given: Parameters, fleet: Fleet) -> Trial:
    """Run a plug-in on `sample`. If `fleet` does not declare it, its result may be of any kind and size."""
    declared = fleet.ops.get(op)
    loaded = PlugInProcess(
        op, partial(_parameters_taken, op, given, declared), limits_of(declared or _UNDECLARED, 0)
    )
    try:
        taken = msgspec.json.decode(loaded.result())
    except OverflyError as error:
        raise InputError(str(error).removeprefix("" if declared else "fleet file, [op] ")) from None
    cost = replace(declared or _UNDECLARED, parameters=arguments_of(op, taken, given, "--param"))
    imager = Imager(
        replace(fleet, ops={op: cost}, settings=replace(fleet.settings, byte_scale=1)), stand_ins=()
    )
    input_mb = sample.pixels.nbytes / 1e6
    call = PlugInCall(op, [encode(sample, b"trial")], input_mb * cost.output_ratio, False)
    answer = imager.start_plug_in(call, checked if declared else _of_any_kind, partial(_timed, op)).result()
    took_s, output = codec.decode_bare(answer, tuple[float, bytes])
    result = decode(output)
    if isinstance(result, Detections):
        output_mb = len(output) / 1e6
    else:
        output_mb = (result.pixels if isinstance(result, Raster) else result.values).nbytes / 1e6
    pixel_bytes = result.values[0, 0].nbytes if isinstance(result, Layers) else None
    measured = replace(
        cost,
        mb_per_s=max(_in_two_digits(input_mb / took_s, math.floor), 0.001),
        output_ratio=_in_two_digits(output_mb / input_mb, math.ceil),
        yields=_kind_of(op, result),
        pixel_bytes=pixel_bytes,
    )
    if isinstance(result, Detections) and len(output) > finds_bytes(cost):
        measured = replace(measured, finds_mb=min(_in_two_digits(output_mb, math.ceil), MOST_FINDS_MB))
    return Trial(measured, took_s, result, partial(imager.as_product, output))


def _parameters_taken(op: str, given: Parameters, declared: OpCost | None) -> bytes:
    """Return as JSON the declared parameters, or else those of the function that have a default or are given."""
    operation, found = find_operation(op), dict[str, Value]()
    arguments: list[inspect.Parameter] = []
    with suppress(ValueError, TypeError):
        arguments = list(inspect.signature(operation).parameters.values())[2:]
    for argument in () if declared else arguments:
        if argument.kind is argument.VAR_KEYWORD:
            found = dict(given) | found
        elif type(argument.default) in (bool, int, float, str) and _can_be_declared(argument):
            is_float = argument.annotation in (float, "float") and type(argument.default) is int
            found[argument.name] = float(argument.default) if is_float else argument.default
        elif argument.name in dict(given):
            found[argument.name] = dict(given)[argument.name]
        elif argument.default is argument.empty and argument.kind is not argument.VAR_POSITIONAL:
            raise InputError(f"{op} has no default for `{argument.name}`; give --param {argument.name}=VALUE")
    if declared:
        check_signature(op, operation, declared.parameters)
    return msgspec.json.encode(declared.parameters if declared else found)


def _can_be_declared(argument: inspect.Parameter) -> bool:
    with suppress(InputError):
        return bool(parameters_of({argument.name: argument.default}, ""))
    return False


def _timed(op: str, step: Callable[[], bytes]) -> bytes:
    import overfly.imaging.footprints  # noqa: F401 (Imports take the same time for any size of tile.)

    find_operation(op)
    began_s = time.perf_counter()
    output = step()
    return codec.encode_bare((time.perf_counter() - began_s, output))


def _of_any_kind(
    op: str, result: object, cost: OpCost, context: Context, shots: Sequence[Shot], input_bytes: int
) -> Result:
    lenient = replace(cost, yields=_kind_of(op, result), output_ratio=_ANY_RATIO)
    return checked(op, result, lenient, context, shots, input_bytes)


def _kind_of(op: str, result: object) -> Yield:
    for name, kind in KINDS.items():
        if isinstance(result, kind):
            return name
    raise OverflyError(
        f"the plug-in for {op} must return a Raster, Layers or Detections, not {type(result).__name__}"
    )


def _in_two_digits(value: float, rounded: Callable[[float], int]) -> float:
    unit = 10.0 ** (math.floor(math.log10(value)) - 1)
    return float(f"{rounded(round(value / unit, 1)) * unit:.2g}")
