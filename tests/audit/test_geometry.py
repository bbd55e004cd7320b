"""The check's own geometry agrees with Skyfield."""

from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
from sgp4.api import WGS72, Satrec
from skyfield.api import EarthSatellite, load, wgs84

from overfly.audit.geometry import Orbits, angle_deg, ground_points
from overfly.model.fleets.fleet_file import parse_fleet
from tests.audit.records import FLEET


def test_elevations_agree_with_skyfield() -> None:
    fleet = parse_fleet(FLEET.replace("inclination_deg = 0.0", "inclination_deg = 70.0"), Path())
    timescale = load.timescale(delta_t=69.184)  # UT1 is UTC, as in Overfly's world.
    satrec = Satrec()
    per_minute = 60 * np.sqrt(398600.8 / (6378.135 + 550) ** 3)
    satrec.sgp4init(WGS72, "i", 0, 28128.0, 0, 0, 0, 0, 0, np.radians(70), np.radians(45), per_minute, 0)
    time_s = np.linspace(0, 86400, 500)
    times = timescale.from_datetimes([fleet.epoch + timedelta(seconds=t) for t in time_s])
    sight = EarthSatellite.from_satrec(satrec, timescale) - wgs84.latlon(52, 4)

    place, up = ground_points(np.full(500, 52.0), np.full(500, 4.0))
    elevation_deg = 90 - angle_deg(Orbits(fleet).positions(np.full(500, 3), time_s) - place, up)
    assert elevation_deg == pytest.approx(sight.at(times).altaz()[0].degrees, abs=0.002)


def test_the_sun_stands_over_the_tropic_at_the_solstice() -> None:
    fleet = parse_fleet(FLEET.replace("2027-01-04T00:00", "2027-06-21T12:02"), Path())
    _, up = ground_points(np.array([23.44]), np.array([0.0]))
    assert angle_deg(Orbits(fleet).sun(np.zeros(1)), up)[0] < 0.1
