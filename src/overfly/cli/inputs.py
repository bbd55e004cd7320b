"""Says at a command's start what was read from the files that a fleet file names, so that no mistake stays silent."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from overfly.model.fleets.fleet import Fleet

_MOST_SCENES = 20


def tell_orbits(fleet: "Fleet", time_s: float = 0) -> None:
    from overfly.orbits.doubts import doubts

    if dates := sorted(one.epoch.date() for one in fleet.satellites if one.name.isdigit()):
        _say(f"elements: {len(dates)} satellite(s), dated {dates[0]} to {dates[-1]}")
    for doubt in doubts(fleet, time_s):
        _say(f"warning: {doubt}.")


def tell_inputs(path: Path) -> "Fleet":
    """Load a fleet file, and tell of its elements, scenes and weather. Raise InputError if one cannot be used."""
    from overfly.model.fleets.fleet_file import load_fleet

    tell_orbits(fleet := load_fleet(path))
    if fleet.scenes:
        from overfly.imaging.imagery import Imagery

        lines = Imagery(fleet.scenes, fleet.epoch, fleet.settings.scene).check()
        for line in lines[-_MOST_SCENES:]:
            _say(f"scene {line}")
        if len(lines) > _MOST_SCENES:
            _say(f"and {len(lines) - _MOST_SCENES} earlier scenes")
    if fleet.weather and fleet.weather.grib:
        from overfly.weather.grib import GribCover

        cover = GribCover(fleet.weather.grib, fleet.epoch)
        _say(f"weather: {cover.sample().mean():.0%} of cloud on average, at {cover}")
    return fleet


def _say(line: str) -> None:
    print(f"overfly: {line}", file=sys.stderr)
