"""Access windows and passes against Skyfield, which shares nothing with Overfly but the SGP4 library."""

from collections.abc import Callable
from datetime import timedelta

import numpy as np
import pytest
from msgspec.structs import replace
from skyfield.api import load, wgs84
from skyfield.nutationlib import iau2000b_radians

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.jobs.job import CAPTURE, Step
from overfly.orbits.earth import ground_point
from overfly.orbits.ephemeris import Propagator
from overfly.orbits.sky import Sky
from overfly.orbits.windows import Sight, screen, windows
from tests.fleets import kestrel, small
from tests.orbits.reference import earth_satellite
from tests.swarm.fleets import fleet_of

TIMESCALE = load.timescale(builtin=True)
SPAN_S = (1234.5, 15_000.0)


def access_windows(sky, lat, lon, start_s, end_s, **limits):
    return sky.access_windows_of([Step("", CAPTURE, lat=lat, lon=lon, **limits)], start_s, end_s)[0]


def at(time_s):
    time = TIMESCALE.from_datetime(kestrel().epoch) + np.asarray(time_s) / 86400
    time._nutation_angles_radians = iau2000b_radians(time)  # Skyfield's documented way to be quick.
    return time


def off_nadir_deg(satellite, place, time_s):
    time = at(time_s)
    position, target = satellite.at(time), place.at(time)
    return position.separation_from(position - target).degrees


def spans(holds: Callable[[np.ndarray], np.ndarray], near_s: np.ndarray) -> list[tuple[float, float]]:
    """To the half second, within 90 s of the given times."""
    times_s = np.unique((near_s[:, None] + np.arange(-90, 90, 0.5)).clip(*SPAN_S))
    edges = np.flatnonzero(np.diff(holds(times_s), prepend=False, append=False)).reshape(-1, 2)
    return [(times_s[first], times_s[after - 1]) for first, after in edges]


@pytest.mark.parametrize(("lat", "lon"), [(51.95, 4.14), (-1.0, 179.9), (-78.0, -60.0)])
def test_access_windows_agree_with_skyfield(lat, lon):
    fleet = replace(kestrel(), satellites=kestrel().satellites[::9])
    access, place, compared = access_windows(Sky(fleet), lat, lon, *SPAN_S), wgs84.latlon(lat, lon), 0
    assert (np.diff(access.start_s) >= 0).all()
    for index, elements in enumerate(fleet.satellites):
        satellite = earth_satellite(elements, TIMESCALE)
        times, events = satellite.find_events(place, *(at(s) for s in SPAN_S), altitude_degrees=30)
        ours = [(start, end) for s, start, end in zip(*access, strict=True) if s == index]
        theirs = []
        if len(events):
            near_s = np.round((times - at(0)) * 86400)
            theirs = spans(lambda t, s=satellite: off_nadir_deg(s, place, t) <= 40, near_s)
        assert len(ours) == len(theirs)
        assert np.allclose(ours, theirs, rtol=0, atol=2)
        compared += len(ours)
    assert compared >= 3


def test_passes_agree_with_skyfield():
    fleet, compared = replace(kestrel(), satellites=kestrel().satellites[::20]), 0
    ephemeris = Propagator(fleet, fleet.satellites).ephemeris(*SPAN_S)
    for station in fleet.stations[::4]:
        point, sight = ground_point(station.lat, station.lon), Sight(10)
        seen = windows(ephemeris, screen(ephemeris, point, 0, sight, *SPAN_S), point, sight, *SPAN_S)
        for index, elements in enumerate(fleet.satellites):
            times, events = earth_satellite(elements, TIMESCALE).find_events(
                wgs84.latlon(station.lat, station.lon), *(at(s) for s in SPAN_S), altitude_degrees=10
            )
            edges_s = np.column_stack([seen.start_s, seen.end_s])[seen.satellite == index].ravel()
            ours_s = [edge_s for edge_s in edges_s if edge_s not in SPAN_S]
            theirs_s = ((times - at(0)) * 86400)[events != 1] if len(events) else []
            assert ours_s == pytest.approx(list(theirs_s), abs=2)
            compared += len(ours_s)
    assert compared > 50


def test_view_agrees_with_skyfield():
    satellite, place = earth_satellite(kestrel().satellites[7], TIMESCALE), wgs84.latlon(40, 20)
    view = Sky(kestrel()).view("a-007", 40, 20, 5000)
    assert view.off_nadir_deg == pytest.approx(off_nadir_deg(satellite, place, 5000), abs=0.02)
    assert view.azimuth_deg == pytest.approx((satellite - place).at(at(5000)).altaz()[1].degrees, abs=0.02)


def test_a_look_lies_just_inside_the_true_one():
    sky = Sky(kestrel())
    for index, start_s, end_s in zip(*access_windows(sky, 35, 139, 0, 20_000), strict=True):
        for edge_s in {start_s, end_s} - {0, 20_000}:
            assert 39.7 < sky.view(kestrel().names[index], 35, 139, edge_s).off_nadir_deg <= 40


def test_a_camera_that_turns_past_the_limb_sees_only_the_near_side():
    sky = Sky(replace(small(), satellite=replace(small().satellite, max_off_nadir_deg=85)))
    point, access = ground_point(20, 30), access_windows(sky, 20, 30, 0, 7200)
    assert len(access.satellite) > 5
    for index, start_s, _ in zip(*access, strict=True):
        assert (sky.position_km(small().names[index], start_s) - point.km) @ point.up > 0


def test_nearby_tiles_get_the_access_windows_they_would_get_alone():
    sky = Sky(kestrel())
    tiles = [Step(str(i), CAPTURE, lat=10 + 0.43 * i, lon=20 - 0.4 * i) for i in range(8)]
    for tile, together in zip(tiles, sky.access_windows_of(tiles, 100, 30_000), strict=True):
        assert all(map(np.array_equal, together, access_windows(sky, tile.lat, tile.lon, 100, 30_000)))


def test_daylight_follows_the_almanac():
    """At Greenwich on 4 January the Sun rises at 08:05 and sets at 16:05. At Svalbard it does not rise."""
    sky = Sky(replace(kestrel(), satellite=replace(kestrel().satellite, max_off_nadir_deg=80)))
    access = access_windows(sky, 51.48, 0, 0, 86400, min_sun_elevation_deg=-0.833)
    assert (access.start_s.min() / 60, access.end_s.max() / 60) == pytest.approx((485, 965), abs=1.5)
    assert (np.diff(access.start_s) >= 0).all()
    assert len(access_windows(sky, 78.23, 15.41, 0, 86400, min_sun_elevation_deg=0).satellite) == 0


def test_a_decayed_satellite_has_no_access_windows_and_no_contacts():
    epoch = small().epoch.replace(year=2025)
    fallen = replace(small().satellites[0], epoch=epoch, mean_motion_rev_per_day=16.2, bstar=0.01)
    buried = replace(small().satellites[1], mean_motion_rev_per_day=20)
    fleet = replace(small(), satellites=(fallen, buried, *small().satellites[2:]))
    assert access_windows(Sky(fleet), 45, 0, 0, 86400).satellite.min() == 2
    assert {a for a, *_ in ContactPlan(fleet).rows(0, 7200)} == set(fleet.names[2:40])
    assert list(ContactPlan(replace(fleet, satellites=(fallen,))).rows(0, 7200)) == []


def test_only_the_hours_that_are_over_are_forgotten_and_they_come_back_the_same() -> None:
    sky = Sky(small())
    past, present = sky.ephemeris(0, 100), sky.ephemeris(3700, 3800)
    sky.forget(3700)
    assert sky.ephemeris(3700, 3800) is present
    assert sky.ephemeris(0, 100) is not past and np.array_equal(sky.ephemeris(0, 100).km, past.km)


@pytest.mark.parametrize("number", [0, 1], ids=["no camera", "a narrow camera"])
def test_a_satellite_that_moves_alone_keeps_the_reach_of_its_own_camera(number: int) -> None:
    fleet = fleet_of("mixed-sparse")
    satellites = list(fleet.satellites)
    satellites[number] = moved = replace(satellites[number], epoch=fleet.epoch - timedelta(seconds=200))
    after_the_move = Sky(fleet, Almanac([FleetVersion.of(2, 0, 1000, [moved])]))
    always_there = Sky(replace(fleet, satellites=tuple(satellites)))
    found, expected = (access_windows(sky, 55, 20, 2000, 86_400) for sky in (after_the_move, always_there))
    starts_s = expected.start_s[expected.satellite == number]
    assert bool(len(starts_s)) == bool(fleet.capabilities[moved.name].camera)
    assert found.start_s[found.satellite == number] == pytest.approx(starts_s, abs=0.5)
