"""Reads a fleet file. Whatever is wrong with it, unknown keys included, is an `InputError` with the fix."""

import json
import math
import re
import tomllib
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

from msgspec.structs import replace

from overfly.model.element_file import parse_elements
from overfly.model.errors import InputError
from overfly.model.fields import TABLE, Fields
from overfly.model.fleet import (
    GROUND,
    Crosslink,
    Elements,
    Fleet,
    GroundLink,
    Hardware,
    OpCost,
    Settings,
    Station,
)
from overfly.model.job import CAPTURE, DOWNLINK

_TABLES = ("satellite", "crosslink", "ground_link", "op", "overfly")
_KEYS = ("name", "epoch", "shell", "elements", "station", *_TABLES)
_SHELL_KEYS = ("name", "altitude_km", "inclination_deg", "satellites", "planes", "phasing")
_MOST_TABLES = 100_000
_NODE_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
_WGS72_RADIUS_KM = 6378.135
_WGS72_MU_KM3_S2 = 398_600.8
_LARGEST_REAL_PIECE_MB = 4
_TYPICAL_CONTACT_S = 120


def load_fleet(path: Path) -> Fleet:
    return _parse(_read(path), path.parent, str(path))


def parse_fleet(text: str, folder: Path) -> Fleet:
    """An element file is looked for in `folder`."""
    return _parse(text, folder, "fleet file")


def copy_fleet(path: Path, folder: Path) -> Path:
    """Write `folder/fleet.toml`, with its element file and imagery beside it, so that it loads from there."""
    text = _read(path)
    fleet = _parse(text, path.parent, str(path))
    folder.mkdir(parents=True, exist_ok=True)
    if elements := tomllib.loads(text).get("elements"):
        name = Path(elements).name
        (folder / name).write_bytes((path.parent / elements).read_bytes())
        if name != elements:
            line = f"elements = {json.dumps(name, ensure_ascii=False)}"
            text = re.sub(r"""(?m)^[ \t]*["']?elements["']?[ \t]*=.*$""", lambda _: line, text, count=1)
    if fleet.settings.imagery:
        (folder / "imagery.tif").write_bytes(Path(fleet.settings.imagery).read_bytes())
        text = re.sub(r"""(\bimagery["']?[ \t]*=[ \t]*)("[^"]*"|'[^']*')""", r'\1"imagery.tif"', text)
    copy = folder / "fleet.toml"
    copy.write_text(text, encoding="utf-8")
    return copy


def _read(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InputError(f"{path}: cannot be read ({error.strerror}); check the path") from None
    except ValueError:
        raise InputError(f"{path}: not a text file; save it as UTF-8") from None


def _parse(text: str, folder: Path, place: str) -> Fleet:
    try:
        top = Fields(tomllib.loads(text), place, TABLE)
    except (ValueError, RecursionError) as error:
        raise InputError(f"{place}: not valid TOML: {error}") from None
    top.allow(_KEYS)
    epoch = _epoch(top)
    chosen = top.table("overfly", Settings.__struct_fields__) if top.has("overfly") else None
    settings = _settings(chosen, folder) if chosen else Settings()
    fleet = Fleet(
        name=top.text("name"),
        epoch=epoch,
        satellites=_satellites(top, epoch, folder),
        stations=tuple(_station(s) for s in top.tables("station", Station.__struct_fields__, _MOST_TABLES)),
        satellite=_hardware(top.table("satellite", Hardware.__struct_fields__)),
        crosslink=_crosslink(top.table("crosslink", Crosslink.__struct_fields__), settings),
        ground_link=_ground_link(top.table("ground_link", GroundLink.__struct_fields__)),
        ops=_ops(top.table("op")),
        settings=settings,
    )
    name, count = Counter((GROUND, *fleet.names)).most_common(1)[0]
    if count > 1:
        why = "stands for any station" if name == GROUND else "is used twice"
        raise top.error(f"the name `{name}` {why}; give each shell and station a name of its own")
    if not fleet.sites:
        raise top.error(
            "no station holds the job records; add `control = true` to one, three or five of them"
        )
    if chosen and chosen.has("piece_mb"):
        return fleet
    return replace(fleet, settings=replace(settings, piece_mb=_fitting_piece_mb(fleet)))


def _epoch(top: Fields) -> datetime:
    wanted = "a time with its zone and without quotes, such as 2027-01-04T00:00:00Z"
    epoch = top.raw("epoch") if top.has("epoch") else None
    if not isinstance(epoch, datetime) or epoch.tzinfo is None or not 1957 <= epoch.year <= 2200:
        raise top.wrong("epoch", wanted)
    return epoch.astimezone(UTC)


def _node_name(table: Fields) -> str:
    """It also names the node's folder, and is part of its address."""
    name = table.text("name")
    if not _NODE_NAME.fullmatch(name):
        raise table.wrong(
            "name", "at most 64 letters, digits, `-`, `_` or `.`, starting with a letter or digit"
        )
    return name


def _satellites(top: Fields, epoch: datetime, folder: Path) -> tuple[Elements, ...]:
    if top.has("shell") == top.has("elements"):
        raise top.error(
            'give the satellites in exactly one way: as `shell = [...]` or as `elements = "FILE"`'
        )
    if top.has("elements"):
        path = folder / top.text("elements")
        return parse_elements(_read(path), path)
    return tuple(
        s for shell in top.tables("shell", _SHELL_KEYS, _MOST_TABLES) for s in _walker_delta(shell, epoch)
    )


def _walker_delta(shell: Fields, epoch: datetime) -> list[Elements]:
    name = _node_name(shell)
    radius_km = _WGS72_RADIUS_KM + shell.number("altitude_km", 100, 50_000)
    inclination_deg = shell.number("inclination_deg", 0, 180)
    count = shell.whole("satellites", 1, 100_000)
    planes = shell.whole("planes", 1, count)
    phasing = shell.whole("phasing", 0, 100_000)
    if count % planes:
        raise shell.error(
            f"{count} `satellites` do not fill {planes} `planes` evenly; use a multiple of {planes}"
        )
    rev_per_day = math.sqrt(_WGS72_MU_KM3_S2 / radius_km**3) * 86400 / math.tau
    satellites = []
    for i in range(count):
        plane, slot = divmod(i, count // planes)
        anomaly_deg = 360 * (slot * planes + plane * phasing) / count % 360
        satellites.append(
            Elements(
                f"{name}-{i:03d}", epoch, inclination_deg, 360 * plane / planes, anomaly_deg, rev_per_day
            )
        )
    return satellites


def _station(table: Fields) -> Station:
    return Station(
        name=_node_name(table),
        lat=table.number("lat", -90, 90),
        lon=table.number("lon", -180, 180),
        antennas=table.whole("antennas", 1, 100),
        control=table.flag("control"),
    )


def _hardware(table: Fields) -> Hardware:
    return Hardware(
        storage_mb=table.positive("storage_mb"),
        max_off_nadir_deg=table.number("max_off_nadir_deg", 0.1, 90),
        capture_s=table.positive("capture_s"),
    )


def _crosslink(table: Fields, settings: Settings) -> Crosslink:
    link = Crosslink(
        terminals=table.whole("terminals", 0, 100),
        max_range_km=table.positive("max_range_km"),
        min_grazing_km=table.number("min_grazing_km"),
        full_rate_km=table.positive("full_rate_km"),
        max_mbps=table.positive("max_mbps"),
        min_mbps=table.number("min_mbps", 0, table.positive("max_mbps")),
        min_window_s=table.number("min_window_s", 0, 86400),
        max_window_s=table.positive("max_window_s"),
        repoint_s=table.number("repoint_s", 0, 86400),
    )
    if link.tick_s is None:
        raise table.error(
            "no whole number of seconds lies from `min_window_s` to `max_window_s`; raise `max_window_s`"
        )
    if link.max_window_s // link.tick_s * link.tick_s <= settings.open_guard_s + settings.close_guard_s:
        raise table.error(
            "the guard times leave nothing of `max_window_s`; "
            "raise it, or lower `open_guard_s` and `close_guard_s` in [overfly]"
        )
    return link


def _ground_link(table: Fields) -> GroundLink:
    return GroundLink(
        min_elevation_deg=table.number("min_elevation_deg", 0, 89),
        down_mbps=table.positive("down_mbps"),
        up_mbps=table.positive("up_mbps"),
        repoint_s=table.number("repoint_s", 0, 86400),
    )


def _ops(table: Fields) -> dict[str, OpCost]:
    ops = {}
    for name in table.given():
        if name in (CAPTURE, DOWNLINK):
            raise table.error(f"`{name}` is built in and has no cost to set; remove it")
        cost = table.table(name, OpCost.__struct_fields__)
        limits = {key: cost.positive(key) for key in ("time_limit_s", "memory_limit_mb") if cost.has(key)}
        ops[name] = OpCost(cost.positive("mb_per_s"), cost.positive("output_ratio"), **limits)
    return ops


def _settings(table: Fields, folder: Path) -> Settings:
    values: dict[str, float | str] = {}
    for key in table.given():
        if key == "imagery":
            path = (folder / table.text(key)).resolve()
            if not path.is_file():
                raise table.error(f"`imagery` names {path}, which is not a file; check the path")
            values[key] = str(path)
        elif key == "custody_block":
            values[key] = table.whole(key, 11, 191)
        elif key == "control_share":
            values[key] = table.number(key, 0.0001, 0.9)
        elif key.endswith("_share"):
            values[key] = table.number(key, 0, 0.9)
        elif key.endswith("_s"):
            values[key] = table.number(key, 0, 600)
        else:
            values[key] = table.positive(key)
    return replace(Settings(), **values)


def _fitting_piece_mb(fleet: Fleet) -> float:
    """A piece cannot be split between contacts or stores, so a typical one of either must take several."""
    link, settings, guards_s = fleet.crosslink, fleet.settings, fleet.margin_s
    limits_mb = [
        settings.piece_mb,
        settings.byte_scale * _LARGEST_REAL_PIECE_MB,
        fleet.satellite.storage_mb / 40,
        fleet.ground_link.down_mbps / 8 * _TYPICAL_CONTACT_S / 4,
    ]
    if link.terminals:
        # Neighbours are about as far apart as they would be if spread evenly over a low shell.
        spacing_km = math.sqrt(4 * math.pi * (_WGS72_RADIUS_KM + 550) ** 2 / len(fleet.satellites))
        falloff = min(1.0, link.full_rate_km / min(spacing_km, link.max_range_km)) ** 2
        window_s = min(max(link.min_window_s, _TYPICAL_CONTACT_S, 2 * guards_s), link.max_window_s)
        limits_mb.append(max(link.max_mbps * falloff, link.min_mbps) / 8 * (window_s - guards_s) / 2)
    return min(limits_mb[:2] + [float(f"{limit:.2g}") for limit in limits_mb[2:]])
