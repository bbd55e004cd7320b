"""Reads a fleet file. Any mistake in it, even an unknown key, raises an `InputError` that says how to fix it."""

import json
import math
import os
import re
import shutil
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated, NamedTuple

from msgspec import Meta, field
from msgspec.structs import asdict, replace

from overfly.model.errors import InputError
from overfly.model.fleets.element_file import parse_elements
from overfly.model.fleets.fleet import (
    BUILT_IN_OPS,
    GROUND,
    SMALLEST_PIECE_MB,
    Crosslink,
    Elements,
    Fleet,
    Ground,
    GroundLink,
    Hardware,
    NodeName,
    OpCost,
    Power,
    Settings,
    Station,
    Variant,
    Weather,
)
from overfly.model.fleets.scene_files import gather_scenes, scenes_at
from overfly.model.inputs.decoding import decode_toml, read_text
from overfly.model.inputs.fields import Table, Text, ZonedTime, convert, shown, suggestion
from overfly.model.inputs.parameters import parameters_of
from overfly.model.jobs.job import CAPTURE, DOWNLINK, PRODUCT
from overfly.model.policy import Policy

_ONE_OR_MORE = Meta(min_length=1, max_length=100_000)
_WGS72_RADIUS_KM = 6378.135
_WGS72_MU_KM3_S2 = 398_600.8
_LARGEST_REAL_PIECE_MB = 4
_TYPICAL_CONTACT_S = 120
_NO_CROSSLINKS = Crosslink(
    terminals=0, max_range_km=1, min_grazing_km=0, full_rate_km=1, max_mbps=1000, min_mbps=1000,
    min_window_s=120, max_window_s=600, repoint_s=0,
)  # fmt: skip
"""What a file without a `[crosslink]` table stands for. With no terminals, the other figures limit nothing."""


class _Shell(Table, frozen=True):
    """A Walker delta constellation."""

    name: NodeName
    """Its satellites are called NAME-000, NAME-001 and so on."""
    altitude_km: Annotated[float, Meta(ge=100, le=50_000)]
    inclination_deg: Annotated[float, Meta(ge=0, le=180)]
    satellites: Annotated[int, Meta(ge=1, le=100_000)]
    """How many there are in all planes together."""
    planes: Annotated[int, Meta(ge=1, le=100_000)]
    phasing: Annotated[int, Meta(ge=0, le=100_000)]
    """Walker's F, which sets the offset between neighbouring planes."""

    def __post_init__(self) -> None:
        if self.satellites % self.planes:
            raise ValueError(
                f"{self.satellites} `satellites` do not fill {self.planes} `planes` evenly; "
                f"use a multiple of {self.planes}"
            )


class _FleetFile(Table, frozen=True, kw_only=True):
    """The top level of the file. A field that `Fleet` has under the same name is passed on to it."""

    name: Text
    epoch: ZonedTime
    """Mission time 0, with a zone and no quotes, such as 2027-01-04T00:00:00Z."""
    shell: Annotated[tuple[_Shell, ...], _ONE_OR_MORE] | None = None
    """The satellites, as Walker deltas."""
    elements: Text | None = None
    """In place of `shell`, a file of TLEs or OMMs, relative to this one."""
    orbits_ahead_s: Annotated[float, Meta(ge=0, le=1e9)] = 0
    """Every satellite is where its orbit would take it this much later. The Earth and the Sun are not moved."""
    stations: Annotated[tuple[Station, ...], _ONE_OR_MORE] = field(name="station")
    satellite: Hardware
    variants: tuple[Variant, ...] = field(name="variant", default=())
    """Where several name one satellite, the later overrides the earlier."""
    crosslink: Crosslink = _NO_CROSSLINKS
    """Without this table there are no crosslinks."""
    ground_link: GroundLink
    # Processors on the ground took the simulated reference day's p95 from about 63 min to 51.1. They are off since
    # they are hardware that a fleet may not have, and the table also limits the lines. Give it if your stations have
    # them. See `journal/finishing-on-the-ground.md`.
    ground: Ground | None = None
    """Without this table, stations have no processors and their backhaul is not limited."""
    # With batteries, plans keep to their reserve: without, they took 195 of 480 under it. They are off since only the
    # fleet's owner knows the figures. Give them if energy can run short. See `journal/flight-limits.md`.
    power: Power | None = None
    """Without this table, energy is not limited."""
    ops: dict[str, OpCost] = field(name="op")
    """The cost of each operation, by its name. Any but the four built-in ones is a plug-in."""
    settings: Settings = field(name="overfly", default=Settings())
    policy: Policy = Policy()
    # Weather lets cloud spoil a capture, and the planner avoid it: its forecast saved 46% of the captures for each
    # clear product. It is off since the reference day has none, and a job with a limit on cloud may take days. Give
    # it to study or order clear pictures. See `journal/light-and-cloud.md`.
    weather: Weather | None = None

    def __post_init__(self) -> None:
        if not 1957 <= self.epoch.year <= 2200:
            raise ValueError(f"`epoch` is in the year {self.epoch.year}; give a time from 1957 to 2200")
        if (self.shell is None) == (self.elements is None):
            raise ValueError(
                'give the satellites in exactly one way: as `shell = [...]` or as `elements = "FILE"`'
            )
        if (sites := sum(station.control for station in self.stations)) < 2:
            raise ValueError(
                f"{'only one' if sites else 'no'} station holds the job records, but a job must be on two disks "
                "before it is acknowledged; add `control = true` to three or five stations"
            )
        if self.ground is None and (station := next((s for s in self.stations if s.processors), None)):
            raise ValueError(
                f"station `{station.name}` has `processors`, but there is no [ground] table; "
                "add one with `speedup` and `backhaul_mbps`"
            )
        for name in (CAPTURE, PRODUCT, DOWNLINK):
            if name in self.ops:
                raise ValueError(f"`{name}` is built in and has no cost to set; remove it from [op]")


def load_fleet(path: Path) -> Fleet:
    """Read the fleet file at `path`, and the element file that it names."""
    return _parse(read_text(path), path.parent, str(path))


def parse_fleet(text: str, folder: Path) -> Fleet:
    """Parse the text of a fleet file. The files that it names are looked for in `folder`."""
    return _parse(text, folder, "fleet file")


def parse_fleet_alone(text: str, elements: str) -> Fleet:
    """Parse the text of a fleet file with that of its element file. No file is opened, so the fleet has no `scenes`."""
    return _parse(text, elements, "fleet")


def texts_of(path: Path) -> tuple[str, str | None]:
    """Return the text of the fleet file at `path`, and that of its element file if it has one."""
    load_fleet(path)
    elements = decode_toml(text := read_text(path)).get("elements")
    return text, elements and read_text(path.parent / elements)


class FleetCopy(NamedTuple):
    """What makes a copy of a fleet file that works in any folder."""

    text: str
    sources: dict[str, Path]
    """The files that the text names, by their paths in the copy's folder."""


def plan_copy(path: Path) -> FleetCopy:
    """Return what `copy_fleet` would write for the fleet file at `path`."""
    text, sources = read_text(path), {}
    fleet = _parse(text, path.parent, str(path))
    if elements := decode_toml(text).get("elements"):
        name = Path(elements).name
        sources[name] = path.parent / elements
        if name != elements:
            line = f"elements = {json.dumps(name, ensure_ascii=False)}"
            text = re.sub(r"""(?m)^[ \t]*["']?elements["']?[ \t]*=.*$""", lambda _: line, text, count=1)
    if fleet.scenes:
        name, files = gather_scenes([Path(scene) for scene in fleet.scenes])
        sources |= files
        value = json.dumps(name, ensure_ascii=False)
        text = re.sub(r"""(\bimagery["']?[ \t]*=[ \t]*)("[^"]*"|'[^']*')""", lambda key: key[1] + value, text)
    if fleet.weather and fleet.weather.grib:
        sources["weather.grib"] = Path(fleet.weather.grib)
        text = re.sub(r"""(\bgrib["']?[ \t]*=[ \t]*)("[^"]*"|'[^']*')""", r'\1"weather.grib"', text)
    return FleetCopy(text, sources)


def copy_fleet(path: Path, folder: Path) -> Path:
    """Copy the fleet file at `path`, with the files that it names, into `folder`. Return the copy's path."""
    text, sources = plan_copy(path)
    _copy_files(sources, folder)
    copy = folder / "fleet.toml"
    copy.write_text(text, encoding="utf-8")
    return copy


def with_files_copied(fleet: Fleet, folder: Path) -> Fleet:
    """Return `fleet` with copies of its scenes and weather in `folder`, so that no job needs the user's own files."""
    if fleet.weather and fleet.weather.grib:
        _copy_files({"weather.grib": Path(fleet.weather.grib)}, folder)
        fleet = replace(fleet, weather=replace(fleet.weather, grib=str(folder.absolute() / "weather.grib")))
    if not fleet.scenes:
        return fleet
    _, sources = gather_scenes([Path(scene) for scene in fleet.scenes])
    _copy_files(sources, folder)
    copies = {str(source): str(folder.absolute() / name) for name, source in sources.items()}
    return replace(fleet, scenes=tuple(copies[scene] for scene in fleet.scenes))


def _copy_files(sources: dict[str, Path], folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for name, source in sources.items():
        (folder / name).parent.mkdir(exist_ok=True)
        with suppress(shutil.SameFileError):
            shutil.copyfile(source, folder / name)


def _parse(text: str, beside: Path | str, place: str) -> Fleet:
    """`beside` is the folder of the files that `text` names, or else the text of its element file."""
    try:
        raw = decode_toml(text)
    except ValueError as error:
        raise InputError(f"{place}: not valid TOML: {error}") from None
    file = convert(raw, _FleetFile, place)
    _check_crosslink(file.crosslink, file.settings, f"{place}, [crosslink]")
    file = replace(file, epoch=file.epoch.astimezone(UTC))
    passed_on = {key: value for key, value in asdict(file).items() if key in Fleet.__struct_fields__}
    fleet = Fleet(satellites=_satellites(file, beside), **passed_on)
    fleet = replace(fleet, variants=_named_variants(file, fleet, place))
    name, count = Counter((GROUND, *fleet.names)).most_common(1)[0]
    if count > 1:
        why = "stands for any station" if name == GROUND else "is used twice"
        raise InputError(f"{place}: the name `{name}` {why}; give each shell and station a name of its own")
    _check_hardware(fleet, place)
    settings, chosen = fleet.settings, raw.get("overfly", {})
    if "product_copies" in chosen and settings.product_copies > len(fleet.sites):
        raise InputError(
            f"{place}, [overfly]: `product_copies` is {settings.product_copies}, but only the {len(fleet.sites)} "
            "control sites keep products; lower it"
        )
    if "imagery" in chosen and isinstance(beside, Path):
        scenes = scenes_at(beside / settings.imagery, f"{place}, [overfly]")
        fleet = replace(fleet, scenes=tuple(str(scene.absolute()) for scene in scenes))
    for number, table in enumerate(settings.scene if isinstance(beside, Path) else (), 1):
        if not any(table.names(Path(scene).name) for scene in fleet.scenes):
            raise InputError(
                f"{place}, [overfly], scene {number}: `files` is {shown(table.files)}, which names no scene of "
                "`imagery`; give a file's name, with * for any text"
            )
    for op in BUILT_IN_OPS:
        if op in fleet.ops and fleet.ops[op].yields != "raster":
            raise InputError(f"{place}, [op], [{op}]: a built-in operation has no `yields`; remove it")
        if op in fleet.ops and fleet.ops[op].parameters:
            raise InputError(f"{place}, [op], [{op}]: a built-in operation has no `parameters`; remove them")
    for op, cost in fleet.ops.items():
        parameters_of(cost.parameters, f"{place}, [op], [{op}]")
        if cost.each_tile and cost.yields != "detections":
            raise InputError(f'{place}, [op], [{op}]: `each_tile` needs `yields = "detections"`; remove it')
        if cost.pixel_bytes and cost.yields != "layers":
            raise InputError(f'{place}, [op], [{op}]: `pixel_bytes` needs `yields = "layers"`; remove it')
    if fleet.weather and fleet.weather.grib and isinstance(beside, Path):
        if not os.path.isfile(path := beside / fleet.weather.grib):  # noqa: PTH113 (`is_file` raises on a long name)
            raise InputError(f"{place}, [weather]: `grib` names {path}, which is not a file; check the path")
        fleet = replace(fleet, weather=replace(fleet.weather, grib=str(path.resolve())))
    if "piece_mb" not in chosen:
        settings = replace(settings, piece_mb=fitting_piece_mb(fleet))
        if settings.piece_mb < SMALLEST_PIECE_MB:
            raise InputError(
                f"{place}: data could travel only in pieces of {settings.piece_mb:g} MB, and the smallest is "
                f"{SMALLEST_PIECE_MB}; raise `storage_mb`, `down_mbps`, the crosslink's rates or `byte_scale`"
            )
    return replace(fleet, settings=settings)


def _satellites(file: _FleetFile, beside: Path | str) -> tuple[Elements, ...]:
    if file.elements and isinstance(beside, str):
        given = parse_elements(beside, Path("elements"), file.epoch)
    elif file.elements:
        given = parse_elements(
            read_text(Path(beside, file.elements)), Path(beside) / file.elements, file.epoch
        )
    else:
        given = tuple(one for shell in file.shell or () for one in _walker_delta(shell, file.epoch))
    return tuple(replace(one, epoch=one.epoch - timedelta(seconds=file.orbits_ahead_s)) for one in given)


def _named_variants(file: _FleetFile, fleet: Fleet, place: str) -> tuple[Variant, ...]:
    """Return the file's variants, each with the names of all its satellites."""
    shells, named = {shell.name for shell in file.shell or ()}, []
    known = {satellite.name: [satellite.name, satellite.title] for satellite in fleet.satellites}
    for name in known if shells else ():
        known[name][1] = name.rpartition("-")[0]
    for number, variant in enumerate(file.variants, 1):
        names: dict[str, None] = {}
        for pattern in variant.satellites:
            matches = re.compile(".*".join(map(re.escape, pattern.split("*")))).fullmatch
            if not (
                found := [name for name, words in known.items() if any(map(matches, filter(None, words)))]
            ):
                hint = suggestion(
                    pattern, dict.fromkeys(word for words in known.values() for word in words[::-1] if word)
                )
                raise InputError(
                    f"{place}, variant {number}: `satellites` has {shown(pattern)}, which is none; {hint}"
                )
            names |= dict.fromkeys(found)
        if file.power is None and (
            key := next((k for k in variant.given if k in Power.__struct_fields__), None)
        ):
            raise InputError(
                f"{place}, variant {number}: `{key}` needs a [power] table for the fleet; add one"
            )
        if file.crosslink is _NO_CROSSLINKS and variant.terminals:
            raise InputError(f"{place}, variant {number}: `terminals` needs a [crosslink] table; add one")
        named.append(replace(variant, satellites=tuple(names)))
    return tuple(named)


def _check_hardware(fleet: Fleet, place: str) -> None:
    try:
        nodes = fleet.capabilities
    except ValueError as error:
        raise InputError(f"{place}, in a variant: {error}") from None
    if not fleet.cameras:
        raise InputError(
            f"{place}: the variants leave no satellite with a camera; set `camera = true` for some"
        )
    if name := next((name for name, node in nodes.items() if node.camera and not node.processors), None):
        raise InputError(
            f"{place}: satellite {name} has a camera but no processor to prepare its images; "
            "give it one, with a low `speedup` if need be, or set `camera = false`"
        )


def _walker_delta(shell: _Shell, epoch: datetime) -> list[Elements]:
    count, planes = shell.satellites, shell.planes
    radius_km = _WGS72_RADIUS_KM + shell.altitude_km
    rev_per_day = math.sqrt(_WGS72_MU_KM3_S2 / radius_km**3) * 86400 / math.tau
    satellites = []
    for i in range(count):
        plane, slot = divmod(i, count // planes)
        anomaly_deg = 360 * (slot * planes + plane * shell.phasing) / count % 360
        name, raan_deg = f"{shell.name}-{i:03d}", 360 * plane / planes
        satellites.append(Elements(name, epoch, shell.inclination_deg, raan_deg, anomaly_deg, rev_per_day))
    return satellites


def _check_crosslink(link: Crosslink, settings: Settings, place: str) -> None:
    if link.min_mbps > link.max_mbps:
        raise InputError(
            f"{place}: `min_mbps` is {link.min_mbps:g}; lower it to {link.max_mbps:g}, the `max_mbps`"
        )
    if link.tick_s is None:
        raise InputError(
            f"{place}: no whole number of seconds lies from `min_window_s` to `max_window_s`; "
            "raise `max_window_s`"
        )
    if link.max_window_s // link.tick_s * link.tick_s <= settings.open_guard_s + settings.close_guard_s:
        raise InputError(
            f"{place}: the guard times leave nothing of `max_window_s`; "
            "raise it, or lower `open_guard_s` and `close_guard_s` in [overfly]"
        )


def fitting_piece_mb(fleet: Fleet) -> float:
    """Return a piece size in MB that is small enough for a typical contact, and a satellite's storage, to take several.

    A piece cannot be split, so one that is too large could never be sent or stored.
    """
    link, settings, guards_s = fleet.crosslink, fleet.settings, fleet.margin_s
    limits_mb = [
        settings.piece_mb,
        settings.byte_scale * _LARGEST_REAL_PIECE_MB,
        min(node.storage_mb for node in fleet.capabilities.values()) / 40,
        fleet.ground_link.down_mbps / 8 * _TYPICAL_CONTACT_S / 4,
    ]
    if fleet.most_terminals:
        # Estimate the distance between neighbours as if the satellites were spread evenly at an altitude of 550 km.
        spacing_km = math.sqrt(4 * math.pi * (_WGS72_RADIUS_KM + 550) ** 2 / len(fleet.satellites))
        falloff = min(1.0, link.full_rate_km / min(spacing_km, link.max_range_km)) ** 2
        window_s = min(max(link.min_window_s, _TYPICAL_CONTACT_S, 2 * guards_s), link.max_window_s)
        limits_mb.append(max(link.max_mbps * falloff, link.min_mbps) / 8 * (window_s - guards_s) / 2)
    return min(limits_mb[:2] + [float(f"{limit:.2g}") for limit in limits_mb[2:]])
