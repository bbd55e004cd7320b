"""The time that a satellite needs to turn its camera from one target to the next.

The angle is between two lines of sight in an inertial frame, so it includes the satellite's own motion between them.
"""

import math

from overfly.orbits.kernel import kernel

Vector = tuple[float, float, float]

_EARTH_RAD_PER_S = 7.2921159e-5


def warm_up() -> None:
    """Compile or load these functions. Call it before forking, to share them."""
    sight = line_of_sight((0.0, 0.0, 1.0), (0.0, 0.0, 0.0), 0.0)
    angle_deg(sight, sight, 0.0)


@kernel
def line_of_sight(satellite_km: Vector, target_km: Vector, time_s: float) -> Vector:
    """Return the line from a satellite to a target, both Earth-fixed at `time_s`, in a frame that does not rotate."""
    x, y = target_km[0] - satellite_km[0], target_km[1] - satellite_km[1]
    cos, sin = math.cos(_EARTH_RAD_PER_S * time_s), math.sin(_EARTH_RAD_PER_S * time_s)
    return cos * x - sin * y, sin * x + cos * y, target_km[2] - satellite_km[2]


@kernel
def angle_deg(a: Vector, b: Vector, doubt_km: float) -> float:
    """Return the largest angle between two lines of sight whose targets may each be out of place by `doubt_km`."""
    a_km, b_km = math.sqrt(a[0] ** 2 + a[1] ** 2 + a[2] ** 2), math.sqrt(b[0] ** 2 + b[1] ** 2 + b[2] ** 2)
    cosine = (a[0] * b[0] + a[1] * b[1] + a[2] * b[2]) / (a_km * b_km)
    if not cosine > -1:
        return 180.0
    return min(math.degrees(math.acos(min(cosine, 1.0)) + doubt_km / a_km + doubt_km / b_km), 180.0)
