"""Writes fleets whose orbits change. They have element files, so their satellites are called "0", "1" and so on."""

import tomllib
from collections.abc import Iterable, Mapping, Sequence
from datetime import timedelta
from pathlib import Path
from random import Random
from typing import NamedTuple

import tomli_w
from msgspec.structs import replace

from overfly.model.element_file import omm_json
from overfly.model.fleet import Elements
from overfly.model.fleet_file import parse_fleet
from overfly.workloads.lines import write_timed

KILOMETRE_S = 0.14
"""About how long a satellite takes to fly one."""


class Shift(NamedTuple):
    at_s: float
    from_s: float
    ahead_s: Mapping[str, float]
    """How far each of these satellites now is ahead of its first orbit."""


def refresh(satellites: int, rng: Random, most_s: float = KILOMETRE_S) -> dict[str, float]:
    return {str(number): rng.uniform(-most_s, most_s) for number in range(satellites)}


def omm_text(satellites: Iterable[Elements], ahead_s: Mapping[str, float] = {}) -> str:
    return omm_json(
        replace(one, name=str(number), epoch=one.epoch - timedelta(seconds=ahead_s.get(str(number), 0)))
        for number, one in enumerate(satellites)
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
    for name, moved in zip(names, ({}, *(shift.ahead_s for shift in shifts)), strict=True):
        ahead_s |= moved
        (folder / f"{name}.json").write_text(omm_text(satellites, ahead_s))
        (folder / f"{name}.toml").write_text(tomli_w.dumps(tables | {"elements": f"{name}.json"}))
    lines = zip(shifts, names[1:], strict=True)
    write_timed(
        folder / "changes.jsonl", ({"at": s.at_s, "from": s.from_s, "fleet": f"{n}.toml"} for s, n in lines)
    )
    return folder / "fleet.toml", folder / "changes.jsonl"
