"""Orbits by Skyfield, as a second opinion."""

import numpy as np
from skyfield.api import EarthSatellite
from skyfield.sgp4lib import theta_GMST1982
from skyfield.timelib import Timescale

from overfly.model.fleets.fleet import Elements, Fleet


def earth_satellite(elements: Elements, timescale: Timescale) -> EarthSatellite:
    omm = {
        "OBJECT_ID": "2000-001A",
        "EPOCH": elements.epoch.strftime("%Y-%m-%dT%H:%M:%S.%f"),
        "MEAN_MOTION": elements.mean_motion_rev_per_day,
        "ECCENTRICITY": elements.eccentricity,
        "INCLINATION": elements.inclination_deg,
        "RA_OF_ASC_NODE": elements.raan_deg,
        "ARG_OF_PERICENTER": elements.arg_perigee_deg,
        "MEAN_ANOMALY": elements.mean_anomaly_deg,
        "BSTAR": elements.bstar,
        "CLASSIFICATION_TYPE": "U",
    }
    unused = "EPHEMERIS_TYPE NORAD_CAT_ID ELEMENT_SET_NO REV_AT_EPOCH MEAN_MOTION_DOT MEAN_MOTION_DDOT"
    return EarthSatellite.from_omm(timescale, omm | dict.fromkeys(unused.split(), 0))


def earth_fixed_km(fleet: Fleet, satellite: EarthSatellite, times_s: np.ndarray) -> np.ndarray:
    """As Overfly's world has it: TEME turned by GMST."""
    days = (fleet.epoch.timestamp() + times_s) / 86400
    whole, fraction = np.floor(days) + 2440587.5, days % 1
    x, y, z = satellite.model.sgp4_array(whole, fraction)[1].T
    turn = theta_GMST1982(whole, fraction)[0]
    return np.column_stack([x * np.cos(turn) + y * np.sin(turn), y * np.cos(turn) - x * np.sin(turn), z])
