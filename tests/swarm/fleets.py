"""A handful of small fleets of different shapes. They fly high, so that few satellites still finish jobs soon."""

from functools import cache
from pathlib import Path
from typing import NamedTuple

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import parse_fleet

_PLACES = (
    ("svalbard", 78.23, 15.41),
    ("oregon", 45.85, -119.63),
    ("mingenew", -29.01, 115.34),
    ("puertollano", 38.67, -4.16),
    ("singapore", 1.40, 103.83),
    ("punta-arenas", -52.94, -70.85),
)


class Shape(NamedTuple):
    satellites: int
    planes: int
    sites: int
    stations: int
    terminals: int = 2
    storage_mb: float = 64_000
    crosslink_mbps: float = 200
    down_mbps: float = 400
    range_km: float = 8000
    bookable: int = 0
    processors: tuple[int, ...] = ()
    """How many the first few stations have. A fleet with none has no `[ground]` table."""
    speedup: float = 10
    backhaul_mbps: float = 1000
    slew: str = ""
    """More lines for the `[satellite]` table."""
    tables: str = ""
    """More tables."""
    inclination_deg: float = 65.0

    def text(self) -> str:
        antennas = (
            f"antennas = {1 + self.bookable}, bookable = {self.bookable}" if self.bookable else "antennas = 2"
        )
        extras = dict(enumerate(f", processors = {count}" for count in self.processors))
        ground = f"[ground]\nspeedup = {self.speedup}\nbackhaul_mbps = {self.backhaul_mbps}\n\n" * bool(
            extras
        )
        stations = ",\n".join(
            f'  {{ name = "{name}", lat = {lat}, lon = {lon}, {antennas}, control = {str(i < self.sites).lower()}'
            f"{extras.get(i, '')} }}"
            for i, (name, lat, lon) in enumerate(_PLACES[: self.stations])
        )
        return f"""\
name = "Swarm"
epoch = 2027-01-04T00:00:00Z
station = [
{stations}
]

[[shell]]
name = "s"
altitude_km = 1600
inclination_deg = {self.inclination_deg}
satellites = {self.satellites}
planes = {self.planes}
phasing = {min(1, self.planes - 1)}

[satellite]
storage_mb = {self.storage_mb}
max_off_nadir_deg = 51
capture_s = 15{self.slew}

[crosslink]
terminals = {self.terminals}
max_range_km = {self.range_km}
min_grazing_km = 80
full_rate_km = 4500
max_mbps = {self.crosslink_mbps}
min_mbps = 5
min_window_s = 120
max_window_s = 600
repoint_s = 10

[ground_link]
min_elevation_deg = 10
down_mbps = {self.down_mbps}
up_mbps = 2
repoint_s = 30

{ground}[op]
cloud_mask = {{ mb_per_s = 12, output_ratio = 0.6 }}
orthorectify = {{ mb_per_s = 6, output_ratio = 0.5 }}
mosaic = {{ mb_per_s = 20, output_ratio = 0.9 }}
change = {{ mb_per_s = 10, output_ratio = 0.2 }}

[overfly]
byte_scale = 1_000_000
archive_after_h = 0.02  # so that jobs are archived while faults still strike
{self.tables}"""


SHAPES = {
    "dense": Shape(24, 4, sites=3, stations=4, terminals=3),
    "five-sites": Shape(15, 3, sites=5, stations=6),
    "sparse": Shape(8, 2, sites=3, stations=3, terminals=1, range_km=6500),
    "tight": Shape(15, 5, sites=3, stations=3, storage_mb=4000),
    "slow": Shape(12, 3, sites=3, stations=4, crosslink_mbps=25, down_mbps=40),
    "sites-only": Shape(16, 4, sites=3, stations=3),
}
BOOKING_SHAPES = {
    "crowded": Shape(48, 6, sites=3, stations=4, bookable=1),
    "crowded-slow": Shape(40, 5, sites=5, stations=5, down_mbps=40, bookable=2),
}
"""Fleets with more satellites in sight than standing antennas, so that products often go down in booked passes."""
GROUND_SHAPES = {
    "ground": SHAPES["five-sites"]._replace(processors=(2, 2, 2, 2, 2)),
    "ground-slow-lines": SHAPES["dense"]._replace(processors=(1, 3, 1), backhaul_mbps=60),
    "ground-outpost": SHAPES["slow"]._replace(processors=(0, 0, 0, 2), speedup=3, backhaul_mbps=300),
    "ground-sites-only": SHAPES["sites-only"]._replace(
        processors=(1, 1, 4), speedup=50, backhaul_mbps=10_000
    ),
    "ground-crowded": BOOKING_SHAPES["crowded"]._replace(processors=(2, 2, 2), backhaul_mbps=400),
    "ground-sparse": SHAPES["sparse"]._replace(processors=(1, 1, 1), speedup=1, backhaul_mbps=200),
    "ground-lines-only": SHAPES["tight"]._replace(processors=(0,), backhaul_mbps=100),
}
"""Fleets with limited lines between their stations, most of which have processors on the ground."""
ALL_SHAPES = SHAPES | BOOKING_SHAPES | GROUND_SHAPES


def _slew(deg_per_s: float, settle_s: float) -> str:
    return f"\nslew_deg_per_s = {deg_per_s}\nsettle_s = {settle_s}"


def _power(array_w: float, usable_wh: float, *, work_w: float = 60, downlink_w: float = 50) -> str:
    figures = {"array_w": array_w, "battery_wh": 200 + usable_wh, "reserve_wh": 200, "bus_w": 50}
    figures |= {"capture_w": work_w, "compute_w": work_w, "crosslink_w": 30, "downlink_w": downlink_w}
    return "\n[power]\n" + "".join(f"{key} = {value}\n" for key, value in figures.items())


_VARIANTS = """
[[variant]]
satellites = ["*0", "*5"]
camera = false
processor = false
terminals = 4
storage_mb = 12_000
array_w = 400

[[variant]]
satellites = ["*1", "*6"]
max_off_nadir_deg = 35
capture_s = 6.5
slew_deg_per_s = 0.6
speedup = 0.4

[[variant]]
satellites = ["*2", "*7"]
camera = false
speedup = 5
terminals = 1

[[variant]]
satellites = ["*3"]
terminals = 0
capture_s = 40
"""
FLIGHT_SHAPES = {
    "flight": SHAPES["five-sites"]._replace(slew=_slew(1.8, 2), tables=_power(280, 100)),
    "sluggish": SHAPES["dense"]._replace(slew=_slew(0.25, 20)),
    "small-battery": SHAPES["dense"]._replace(slew=_slew(1, 5), tables=_power(400, 100, work_w=200)),
    "weak-array": SHAPES["sites-only"]._replace(tables=_power(190, 600, work_w=150)),
    "costly-passes": BOOKING_SHAPES["crowded"]._replace(tables=_power(330, 100, work_w=120, downlink_w=300)),
    "mixed": BOOKING_SHAPES["crowded"]._replace(slew=_slew(1.8, 2), tables=_power(280, 100) + _VARIANTS),
    "mixed-sparse": SHAPES["five-sites"]._replace(tables=_VARIANTS.replace("array_w", "# array_w")),
    "no-crosslinks": SHAPES["five-sites"]._replace(terminals=0, slew=_slew(3, 1), tables=_power(200, 70)),
}
"""Fleets that must turn between captures, live on their batteries, or have mixed hardware. Some cannot pay for every
standing contact.
"""
ALL_SHAPES |= FLIGHT_SHAPES
BARE_SHAPES = {
    "two-sites": Shape(12, 3, sites=2, stations=2),
    "two-sites-outposts": Shape(12, 3, sites=2, stations=5),
    "four-sites": Shape(12, 3, sites=4, stations=4),
    "two-sites-no-crosslinks": Shape(12, 3, sites=2, stations=2, terminals=0),
    "no-crosslinks-booking": Shape(24, 4, sites=3, stations=4, terminals=0, bookable=1),
    "no-crosslinks-ground": Shape(12, 3, sites=3, stations=4, terminals=0, processors=(1, 0, 0, 2)),
    "two-sites-ground": Shape(8, 2, sites=2, stations=3, processors=(1, 0, 1), backhaul_mbps=100),
    "one-satellite": Shape(1, 1, sites=3, stations=6),
    "three-satellites": Shape(3, 1, sites=3, stations=5),
}
"""Fleets with the least that is allowed: two control sites or an even number, no crosslinks, or hardly any satellites.

They are not among `ALL_SHAPES`, from which older seeds draw.
"""


def text_of(shape: str) -> str:
    return (ALL_SHAPES | BARE_SHAPES)[shape].text()


def fleet_of(shape: str) -> Fleet:
    return _fleet(text_of(shape))


def contacts_of(shape: str) -> ContactPlan:
    return _contacts(text_of(shape))


# These are kept by a fleet's text, since a test may lend a shape's name to a fleet of its own.
@cache
def _fleet(text: str) -> Fleet:
    return parse_fleet(text, Path())


@cache
def _contacts(text: str) -> ContactPlan:
    return ContactPlan(_fleet(text))
