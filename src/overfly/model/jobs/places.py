"""Targets count as one *place* if much the same overflights see them, so that they compete for the same cameras."""

PLACE_DEG = 5

Place = tuple[float, float]


def place_of(lat: float, lon: float) -> Place:
    return lat // PLACE_DEG, lon // PLACE_DEG
