"""Every state of an ephemeris is met within 5 km, or the file is refused. The states come from integrating gravity."""

import math
from datetime import timedelta
from itertools import pairwise

import numpy as np
import pytest

from overfly.model.errors import InputError
from overfly.orbits.earth import days_since_j2000, earth_fixed
from overfly.orbits.ephemeris import Propagator
from overfly.orbits.oem import fit_oem
from tests.api.test_orbit_files import FLEET

MU, RADIUS, J2 = 398_600.4418, 6378.137, 1.08262668e-3
HOUR_S = 3600


def flown(until_s, altitude_km=500, inclination_deg=51.6, phase_deg=0, burn_s=0, m_s=0):
    """Return a time and a state for each minute. A burn lasts ten minutes."""

    def rate(state, push):
        r = math.hypot(*state[:3])
        flattening = 1.5 * J2 * (RADIUS / r) ** 2 * (np.array([1, 1, 3]) - 5 * (state[2] / r) ** 2)
        thrust = push * state[3:] / math.hypot(*state[3:])
        return np.concatenate([state[3:], thrust - MU * state[:3] / r**3 * (1 + flattening)])

    r, i, u = RADIUS + altitude_km, math.radians(inclination_deg), math.radians(phase_deg)
    plane = np.array([[1, 0, 0], [0, math.cos(i), math.sin(i)]])
    up, ahead = np.array([[math.cos(u), math.sin(u)], [-math.sin(u), math.cos(u)]]) @ plane
    state, rows = np.concatenate([r * up, math.sqrt(MU / r) * ahead]), []
    for time_s in range(0, until_s + 1, 30):
        rows.append([time_s, *state])
        a = rate(state, push := m_s / 600_000 * (0 <= time_s - burn_s < 600))
        b = rate(state + 15 * a, push)
        c = rate(state + 15 * b, push)
        state = state + 5 * (a + 2 * b + 2 * c + rate(state + 30 * c, push))
    return np.array(rows[::2])


def oem(*segments):
    lines = ["CCSDS_OEM_VERS = 2.0"]
    for rows in segments:
        times = [f"{FLEET.epoch + timedelta(seconds=row[0]):%Y-%m-%dT%H:%M:%S}" for row in rows]
        lines += ["META_START", "OBJECT_NAME = s-003", "CENTER_NAME = EARTH", "REF_FRAME = TEME"]
        lines += ["TIME_SYSTEM = UTC", f"STOP_TIME = {times[-1]}", "META_STOP"]
        lines += [" ".join([time, *map(str, row[1:])]) for time, row in zip(times, rows, strict=True)]
    return "\n".join(lines)


def worst_km(rows, *cuts, from_s=0):
    """Return how far the states are missed, if they are handed in with a new segment at each of these rows."""
    segments = [rows[first : last + 1] for first, last in pairwise((0, *cuts, len(rows)))]
    fitted, rows = fit_oem(oem(*segments), "file", FLEET, from_s)[0], rows[rows[:, 0] >= from_s]
    assert min(fitted) == from_s
    km = Propagator(FLEET, [fitted[time_s][0] for time_s in sorted(fitted)]).positions_km(rows[:, 0])
    true_km = earth_fixed(rows[:, None, 1:4], days_since_j2000(FLEET.epoch) + rows[:, 0] / 86_400)
    holding = np.searchsorted(sorted(fitted), rows[:, 0], "right") - 1
    return np.linalg.norm(km - true_km, axis=2)[np.arange(len(rows)), holding].max()


@pytest.mark.parametrize(("hour", "m_s"), [(5, 1), (26, 1), (60, 3), (80, 12)])
def test_a_burn_within_a_segment_is_followed(hour, m_s):
    rows = flown(96 * HOUR_S, burn_s=hour * HOUR_S, m_s=m_s)
    assert worst_km(rows) < 5 and worst_km(rows, from_s=(hour + 1) * HOUR_S) < 5
    early, late = (list(fit_oem(oem(rows), "file", FLEET, from_s)[0].values()) for from_s in (0, 50 * HOUR_S))
    assert len(early) <= 3 and early[: len(late)] == late


@pytest.mark.parametrize("minutes", [3, 8, 20, 60])
@pytest.mark.parametrize("inclination_deg", [0, 28.5, 97.4])
def test_a_short_segment_is_followed_wherever_it_begins(inclination_deg, minutes):
    for phase_deg in range(0, 360, 45):
        for altitude_km in (300, 500):
            assert worst_km(flown(130 * 60, altitude_km, inclination_deg, phase_deg), minutes) < 1


def test_a_strong_burn_may_be_a_segment_of_its_own():
    assert worst_km(flown(14 * HOUR_S, 500, 97.4, burn_s=6 * HOUR_S, m_s=12), 360, 370) < 1


@pytest.mark.parametrize("lines", [1, 100])
def test_an_ephemeris_that_is_cut_short_is_refused(lines):
    with pytest.raises(InputError, match="is cut short"):
        fit_oem("\n".join(oem(flown(4 * HOUR_S)).splitlines()[:-lines]), "file", FLEET, 0)
