"""Makes up changes of a fleet from a seed: fresh elements, manoeuvres, and nodes that join and retire.

Only an element file can leave one satellite out, so the first fleet file is written anew with one.
"""

import math
import random
from collections.abc import Callable
from datetime import timedelta
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Elements, Fleet, Station
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet
from overfly.model.fleets.roster import most_leaving
from overfly.workloads.changes import write_version
from overfly.workloads.lines import write_timed

_REFRESH_S = 0.14
"""Fresh elements put a satellite up to this much flying time, which is a kilometre, from where it was thought to be."""
_MANOEUVRE_S = 30, 300
_JOINER_S = 300, 2700
"""A new satellite flies this far ahead of an old one."""
_NOTICE_S, _NOTICE_OF_RETIREMENT_S = 1800, 3 * 3600
_MOST_REFRESHES = 2000


class Happenings(NamedTuple):
    hours: float
    refresh_h: float
    manoeuvres: int
    joining: int
    retiring: int
    stations: int


def write_changes(fleet_path: Path, folder: Path, seed: int, wanted: Happenings) -> int:
    """Write `fleet.toml`, each later version and `changes.jsonl` into `folder`. Return how many changes there are."""
    fleet, rng = load_fleet(fleet_path), random.Random(f"changes {seed}")
    if folder.exists() and (not folder.is_dir() or any(folder.iterdir())):
        raise InputError(f"{folder}: is not empty; give --out a new folder")
    if wanted.retiring > (most := most_leaving(len(fleet.satellites))):
        raise InputError(f"--retire: one change may retire half of the satellites; give at most {most}")
    if wanted.hours > _MOST_REFRESHES * wanted.refresh_h:
        raise InputError(f"--every: that makes over {_MOST_REFRESHES} sets of orbits; give more hours")
    life, refreshes = _Life(fleet, rng), range(1, math.ceil(wanted.hours / wanted.refresh_h))
    rare: list[Callable[[], None]] = [life.manoeuvre] * wanted.manoeuvres + [
        life.add_station
    ] * wanted.stations
    retire = partial(life.retire, wanted.retiring)
    rare += [partial(life.add_satellites, wanted.joining)] * bool(wanted.joining) + [retire] * bool(
        wanted.retiring
    )
    steps = [(wanted.hours * rng.uniform(0.05, 0.7), step) for step in rare]
    steps += [(count * wanted.refresh_h, life.refresh) for count in refreshes]
    write_version(first := copy_fleet(fleet_path, folder), life.fleet, first)
    lines, from_s = [], 0
    for number, (at_h, step) in enumerate(sorted(steps, key=itemgetter(0)), 2):
        step()
        at_s, name = round(at_h * 3600), f"version-{number}.toml"
        from_s = max(from_s, at_s + (_NOTICE_OF_RETIREMENT_S if step is retire else _NOTICE_S))
        write_version(first, life.fleet, folder / name)
        lines.append({"at": at_s, "from": from_s, "fleet": name})
    write_timed(folder / "changes.jsonl", lines)
    return len(lines)


class _Life:
    """A fleet as it changes. Its satellites are called by numbers."""

    def __init__(self, fleet: Fleet, rng: random.Random) -> None:
        names = {
            one.name: one.name if one.name.isdigit() else str(n) for n, one in enumerate(fleet.satellites, 1)
        }
        self.fleet = replace(
            fleet,
            satellites=tuple(
                replace(one, name=names[one.name], title=one.title or one.name) for one in fleet.satellites
            ),
            variants=tuple(
                replace(v, satellites=tuple(names[n] for n in v.satellites)) for v in fleet.variants
            ),
        )
        self._rng, self._last_number = rng, max(map(int, names.values()))
        self._first_names = list(names.values())

    def refresh(self) -> None:
        self._move({one.name: self._rng.uniform(-_REFRESH_S, _REFRESH_S) for one in self.fleet.satellites})

    def manoeuvre(self) -> None:
        self._move({self._rng.choice(self.fleet.satellites).name: self._rng.uniform(*_MANOEUVRE_S)})

    def add_satellites(self, count: int) -> None:
        for old in self._rng.choices(self.fleet.satellites, k=count):
            self._last_number += 1
            new = replace(_ahead(old, self._rng.uniform(*_JOINER_S)), name=str(self._last_number), title="")
            self.fleet = replace(self.fleet, satellites=(*self.fleet.satellites, new))

    def retire(self, count: int) -> None:
        gone = self._rng.sample(self._first_names, count)
        self.fleet = replace(
            self.fleet, satellites=tuple(s for s in self.fleet.satellites if s.name not in gone)
        )

    def add_station(self) -> None:
        stations, rng = self.fleet.stations, self._rng
        lat, lon = round(rng.uniform(-60, 70), 2), round(rng.uniform(-180, 180), 2)
        new = Station(f"station-{len(stations) + 1}", lat, lon, stations[-1].antennas)
        self.fleet = replace(self.fleet, stations=(*stations, new))

    def _move(self, ahead_s: dict[str, float]) -> None:
        moved = (_ahead(one, ahead_s.get(one.name, 0)) for one in self.fleet.satellites)
        self.fleet = replace(self.fleet, satellites=tuple(moved))


def _ahead(elements: Elements, seconds: float) -> Elements:
    return replace(elements, epoch=elements.epoch - timedelta(seconds=seconds))
