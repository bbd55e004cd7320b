"""Writes fleets that change. They have element files, so their satellites are called "0", "1" and so on."""

import tomllib
from collections.abc import Iterable, Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from random import Random
from typing import NamedTuple

import tomli_w
from msgspec.structs import replace

from overfly.model.fleets.element_file import omm_json
from overfly.model.fleets.fleet import Elements
from overfly.model.fleets.fleet_file import parse_fleet
from overfly.workloads.lines import write_timed

KILOMETRE_S = 0.14
"""About how long a satellite takes to fly one."""


class Shift(NamedTuple):
    at_s: float
    from_s: float
    ahead_s: Mapping[str, float]
    """How far each of these satellites now is ahead of its first orbit."""
    joining: Mapping[str, float] = {}
    """A new satellite flies so far ahead of each of these. They are numbered on from the last."""
    leaving: Sequence[str] = ()
    station: Mapping[str, object] = {}
    """The table of a new station, or the `name` and some new keys of an old one."""
    variant: Mapping[str, object] = {}


def refresh(satellites: int, rng: Random, most_s: float = KILOMETRE_S) -> dict[str, float]:
    return {str(number): rng.uniform(-most_s, most_s) for number in range(satellites)}


def omm_text(
    satellites: Iterable[Elements], ahead_s: Mapping[str, float] = {}, gone: Sequence[str] = ()
) -> str:
    return omm_json(
        replace(one, name=str(number), epoch=one.epoch - timedelta(seconds=ahead_s.get(str(number), 0)))
        for number, one in enumerate(satellites)
        if str(number) not in gone
    ).decode()


def write_changing_fleet(folder: Path, text: str, shifts: Sequence[Shift]) -> tuple[Path, Path]:
    """Write the fleet of shells in `text` with each of its versions. Return the paths of its file and its changes."""
    satellites, tables, ahead_s = (
        parse_fleet(text, folder).satellites,
        tomllib.loads(text),
        dict[str, float](),
    )
    del tables["shell"]
    names = ["fleet", *(f"version-{number + 2}" for number in range(len(shifts)))]
    gone: list[str] = []
    for name, shift in zip(names, (Shift(0, 0, {}), *shifts), strict=True):
        ahead_s |= shift.ahead_s
        for leader, seconds in shift.joining.items():
            ahead_s[str(len(satellites))] = seconds
            satellites += (satellites[int(leader)],)
        gone += shift.leaving
        stations = {one["name"]: one for one in tables["station"] if one["name"] not in gone}
        for new in filter(None, [shift.station]):
            stations[new["name"]] = stations.get(new["name"], {}) | new
        tables["station"] = list(stations.values())
        tables["variant"] = [*tables.get("variant", ()), *filter(None, [shift.variant])]
        (folder / f"{name}.json").write_text(omm_text(satellites, ahead_s, gone))
        (folder / f"{name}.toml").write_text(tomli_w.dumps(tables | {"elements": f"{name}.json"}))
    lines = zip(shifts, names[1:], strict=True)
    write_timed(
        folder / "changes.jsonl", ({"at": s.at_s, "from": s.from_s, "fleet": f"{n}.toml"} for s, n in lines)
    )
    return folder / "fleet.toml", folder / "changes.jsonl"
