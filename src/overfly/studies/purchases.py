"""The usual purchases as variants of any fleet: more processing, terminals, antennas and stations."""

import math

from overfly.model.fleets.fleet import Fleet
from overfly.studies.changes import Change, Table

_PLACES = {
    "svalbard": (78.2, 15.4),
    "inuvik": (68.3, -133.6),
    "kiruna": (67.9, 21.0),
    "fairbanks": (64.8, -147.5),
    "nuuk": (64.2, -51.7),
    "oregon": (45.9, -119.6),
    "urumqi": (43.8, 87.6),
    "hokkaido": (42.6, 143.5),
    "puertollano": (38.7, -4.2),
    "wallops": (37.9, -75.5),
    "dubai": (24.9, 55.4),
    "hawaii": (19.0, -155.7),
    "guam": (13.6, 144.9),
    "bangalore": (13.0, 77.5),
    "panama": (9.1, -79.5),
    "accra": (5.8, -0.3),
    "singapore": (1.4, 103.8),
    "cuiaba": (-15.6, -56.1),
    "tahiti": (-17.6, -149.6),
    "mauritius": (-20.5, 57.5),
    "hartebeest": (-25.9, 27.7),
    "mingenew": (-29.0, 115.3),
    "awarua": (-46.5, 168.4),
    "punta-arenas": (-52.9, -70.9),
    "troll": (-72.0, 2.6),
}
"""Places that have ground stations today, with their latitudes and longitudes."""


def purchases(fleet: Fleet, document: Table) -> dict[str, list[Change]]:
    """Return the changes of each purchase, by its name. `document` is the file that describes `fleet`."""
    terminals = [Change("crosslink.terminals", "+=", 1)] + [
        Change(f"variant.{number}.terminals", "+=", 1)
        for number, variant in enumerate(document.get("variant", ()), 1)
        if "terminals" in variant
    ]
    stations = _new_stations(fleet)
    return {
        "twice the processing": [Change("op.*.mb_per_s", "*=", 2)],
        "one more terminal on each satellite": terminals,
        "one more antenna at each station": [Change("station.*.antennas", "+=", 1)],
        f"new stations at {', '.join(it['name'] for it in stations)}": [Change("station", "+=", stations)],
    }


def _new_stations(fleet: Fleet) -> list[Table]:
    """Return a quarter as many stations as the fleet has, and four at most. Each is the farthest from all others."""
    taken = [(station.lat, station.lon) for station in fleet.stations]
    antennas = sorted(station.antennas for station in fleet.stations)[len(taken) // 2]
    free, new = dict(_PLACES), []
    for _ in range(min(4, math.ceil(len(taken) / 4))):
        name = min(free, key=lambda name: max(_nearness(free[name], other) for other in taken))
        taken.append(place := free.pop(name))
        name = f"new-{name}" if name in fleet.index else name
        new.append({"name": name, "lat": place[0], "lon": place[1], "antennas": antennas})
    return new


def _nearness(one: tuple[float, float], other: tuple[float, float]) -> float:
    """Return the cosine of the angle between two places."""
    (lat, lon), (other_lat, other_lon) = map(math.radians, one), map(math.radians, other)
    across = math.cos(lat) * math.cos(other_lat) * math.cos(lon - other_lon)
    return across + math.sin(lat) * math.sin(other_lat)
