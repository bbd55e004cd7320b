"""Says when satellites are in the Earth's shadow, which is a cylinder. In doubt, a satellite is in it."""

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.earth import sun_direction
from overfly.orbits.kernel import Floats

_RADIUS_KM = 6378.135
_MARGIN_KM = 25
"""The shadow is taken to be this much wider. That allows for other models of the Sun, and for an eclipse that lies
between two samples a minute apart."""


def in_shadow(positions_km: Floats, days: Floats) -> NDArray[np.bool_]:
    """Return whether each Earth-fixed position, indexed by time and satellite, is in the shadow at its time in `days`.

    A satellite that has decayed has no position, and counts as lit, so that its battery limits nothing.
    """
    sunward_km = np.einsum("tsa,at->ts", positions_km, np.array(sun_direction(days)))
    off_axis_km2 = np.einsum("tsa,tsa->ts", positions_km, positions_km) - sunward_km**2
    return np.asarray((sunward_km < 0) & (off_axis_km2 < (_RADIUS_KM + _MARGIN_KM) ** 2))
