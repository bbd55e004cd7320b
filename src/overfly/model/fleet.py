"""The fleet: its satellites, stations and hardware, and the settings that it is run with."""

from datetime import datetime
from functools import cached_property

from msgspec import Struct

GROUND = "ground"
"""The destination that any station answers to. No node may have this name."""


class Elements(Struct, frozen=True):
    """One satellite's mean elements, as SGP4 takes them."""

    name: str
    epoch: datetime
    inclination_deg: float
    raan_deg: float
    mean_anomaly_deg: float
    mean_motion_rev_per_day: float
    eccentricity: float = 0.0
    arg_perigee_deg: float = 0.0
    bstar: float = 0.0


class Station(Struct, frozen=True):
    name: str
    lat: float
    lon: float
    antennas: int
    control: bool = False


class Hardware(Struct, frozen=True):
    storage_mb: float
    max_off_nadir_deg: float
    capture_s: float


class Crosslink(Struct, frozen=True):
    terminals: int
    max_range_km: float
    min_grazing_km: float
    full_rate_km: float
    max_mbps: float
    min_mbps: float
    min_window_s: float
    max_window_s: float
    repoint_s: float

    @property
    def tick_s(self) -> int | None:
        """The longest step, up to 5 s, of which a crosslink may last a whole number."""
        return next(
            (s for s in (5, 4, 3, 2, 1) if self.max_window_s // s * s >= max(self.min_window_s, s)), None
        )


class GroundLink(Struct, frozen=True):
    min_elevation_deg: float
    down_mbps: float
    up_mbps: float
    repoint_s: float


class OpCost(Struct, frozen=True):
    mb_per_s: float
    output_ratio: float
    time_limit_s: float | None = None
    memory_limit_mb: float | None = None
    """What one step of a plug-in may use on the host. `imaging/plug_ins.py` has the defaults."""


_BULKY_REAL_MB = 16
_MARGIN_S, _MARGIN_SHARE = 15, 0.02


class Settings(Struct, frozen=True):
    """Overfly's own choices, from the optional `[overfly]` table of the fleet file."""

    byte_scale: float = 100_000
    """Modelled bytes per real byte."""
    piece_mb: float = 250
    """The largest piece. The loader lowers it for fleets whose windows or stores are small."""
    open_guard_s: float = 1
    """Nothing is booked this early in a contact: both ends are waking up to it."""
    close_guard_s: float = 4
    """Nothing is booked this late in a contact: a piece may be late, and its signal must get back."""
    hop_guard_s: float = 1
    """From a bundle's arrival, or a step's end, until the next thing that is booked on it."""
    step_guard_s: float = 0.5
    """A processor is booked this much longer than a step takes, and then to the next whole second."""
    look_guard_s: float = 3
    """A capture is booked to end this long before its look does."""
    order_guard_s: float = 15
    """An order is planned to arrive this long before the first thing that it asks for."""
    control_share: float = 0.002
    """The share of each link that job data never gets. Letters and signals take more when they need it."""
    spare_storage_share: float = 0.1
    """The share of each store that plans leave to pieces on a detour."""
    custody_block: int = 13
    """The block type of the custody transfer extension. HDTN uses 13 for something else."""
    archive_after_h: float = 3
    """A job that ended this long ago moves from the replicated records to the control sites' archives."""
    imagery: str = ""
    """A GeoTIFF to cut captures from, in place of synthetic scenes. The loader makes the path absolute."""

    def is_bulky(self, output_mb: float) -> bool:
        """Whether an output's real bytes are too many to hold in memory at once."""
        return output_mb > _BULKY_REAL_MB * self.byte_scale


class Fleet(Struct, frozen=True, dict=True):
    name: str
    epoch: datetime
    satellites: tuple[Elements, ...]
    stations: tuple[Station, ...]
    satellite: Hardware
    crosslink: Crosslink
    ground_link: GroundLink
    ops: dict[str, OpCost]
    settings: Settings = Settings()

    @cached_property
    def names(self) -> tuple[str, ...]:
        """Every node, satellites first. Arrays are indexed in this order; messages use names."""
        return tuple(s.name for s in self.satellites) + tuple(s.name for s in self.stations)

    @cached_property
    def index(self) -> dict[str, int]:
        return {name: i for i, name in enumerate(self.names)}

    @cached_property
    def sites(self) -> tuple[str, ...]:
        """The control sites."""
        return tuple(s.name for s in self.stations if s.control)

    @cached_property
    def depots(self) -> tuple[str, ...]:
        """The stations that keep products: the control sites, and the others too if there is only one."""
        return self.sites if len(self.sites) > 1 else tuple(s.name for s in self.stations)

    @property
    def margin_s(self) -> float:
        """What the contact plan and the size of a piece allow for a contact's two guards.

        It is generous, so that the guards can be tuned, or grow with the speed, while those two stay the same.
        """
        guards_s = self.settings.open_guard_s + self.settings.close_guard_s
        return max(guards_s, min(_MARGIN_S, self.crosslink.max_window_s / 4))

    @property
    def margin_share(self) -> float:
        """Likewise for the control share."""
        return max(self.settings.control_share, _MARGIN_SHARE)

    def is_station(self, name: str) -> bool:
        return self.index.get(name, -1) >= len(self.satellites)
