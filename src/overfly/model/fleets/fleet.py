"""The fleet: its satellites, stations and hardware, and the settings that it is run with.

Each `Table` here is also a table of the fleet file. A field's type says which values the file may give it, and a
field with a default is optional. So adding a key to the file format takes only a new field here.
"""

import datetime as dt
import math
from fnmatch import fnmatchcase
from functools import cached_property
from typing import Annotated, Any, Literal, TypeVar

from msgspec import Meta, Struct
from msgspec.structs import asdict, force_setattr, replace

from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.inputs.fields import LARGEST, Latitude, Longitude, NonNegative, Positive, Table, Text
from overfly.model.inputs.parameters import Value
from overfly.model.jobs.artifact import Artifact
from overfly.model.policy import Policy

GROUND = "ground"
"""The address that means "any ground station". No node may have this name."""

NodeName = Annotated[
    str,
    Meta(
        pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z",
        description="at most 64 letters, digits, `-`, `_` or `.`, starting with a letter or digit",
    ),
]
"""A node's name also names its folder, and is part of its address."""
Place = tuple[str, int]
"""The address of a node's host, and the first of the node's ports."""
_Seconds = Annotated[float, Meta(ge=0, le=86_400)]
TILE_KM = 20.7
_Frame = Annotated[float, Meta(ge=TILE_KM, le=500)]
_SlewRate = Annotated[float, Meta(ge=0.01, le=LARGEST)]
_OffNadir = Annotated[float, Meta(ge=0.1, le=90)]
_Terminals = Annotated[int, Meta(ge=0, le=100)]
_Speedup = Annotated[float, Meta(ge=0.001, le=1e6)]
_Guard = Annotated[float, Meta(ge=0, le=600)]


class Elements(Struct, frozen=True):
    """One satellite's mean elements, as SGP4 takes them."""

    name: str
    epoch: dt.datetime
    inclination_deg: float
    raan_deg: float
    mean_anomaly_deg: float
    mean_motion_rev_per_day: float
    eccentricity: float = 0.0
    arg_perigee_deg: float = 0.0
    bstar: float = 0.0
    title: str = ""
    """What the element file calls the satellite. That is only shown to people: its `name` identifies it."""


class Station(Table, frozen=True):
    name: NodeName
    lat: Latitude
    lon: Longitude
    antennas: Annotated[int, Meta(ge=1, le=100)]
    """How many passes it can have at once."""
    control: bool = False
    """Whether it keeps job records and products. Give three or five such sites. Two work only while both are up."""
    bookable: Annotated[int, Meta(ge=0, le=99)] | None = None
    """How many of the antennas are left out of the standing contact plan, to be booked on demand for products.

    If the file leaves it out, it is chosen to suit the fleet: see `contacts/blocks.py`.
    """
    processors: Annotated[int, Meta(ge=0, le=100)] = 0
    """How many processing steps the station can run at once. Any but 0 needs the fleet file's `[ground]` table."""

    def __post_init__(self) -> None:
        if self.bookable is not None and self.bookable >= self.antennas:
            raise ValueError(
                f"`bookable` is {self.bookable} of {self.antennas} antennas; lower it, since at least one must keep "
                "the satellites in touch"
            )


class Hardware(Table, frozen=True):
    storage_mb: Positive
    """All that one satellite may hold."""
    max_off_nadir_deg: _OffNadir
    """How far from straight down the camera may look."""
    capture_s: Positive
    """How long a capture takes."""
    # With a rate, plans leave time to turn: without, 69% of their captures had none. It is off since only the fleet's
    # owner knows the figure. Give it for any real camera. See `journal/flight-limits.md`.
    slew_deg_per_s: _SlewRate | None = None
    """How fast the satellite turns between two captures. Without this it turns in no time."""
    settle_s: _Seconds = 0
    """How long it then needs to come to rest."""
    frame_km: _Frame = TILE_KM
    """The side of what the camera sees. The wider it is, the further apart the tiles that one exposure serves."""


class Power(Table, frozen=True):
    """A satellite's solar array and battery, and what each of its loads takes."""

    array_w: Positive
    """What the array gives outside the Earth's shadow."""
    battery_wh: Positive
    """What the battery holds at the epoch, and at most."""
    reserve_wh: NonNegative
    """The battery never holds less than this."""
    bus_w: NonNegative
    """What the satellite always draws. `capture_w` and `compute_w` are added while it captures or runs a step."""
    capture_w: NonNegative
    compute_w: NonNegative
    crosslink_w: NonNegative
    """For each crosslink, whether or not it carries anything. The same goes for `downlink_w` and passes."""
    downlink_w: NonNegative

    def __post_init__(self) -> None:
        if self.reserve_wh >= self.battery_wh:
            raise ValueError(
                f"`reserve_wh` is {self.reserve_wh:g}, which leaves nothing of the battery to use; "
                f"lower it to under {self.battery_wh:g}, the `battery_wh`"
            )
        if self.array_w <= self.bus_w:
            raise ValueError(
                f"`array_w` is {self.array_w:g}, so the battery would never charge; "
                f"raise it to over {self.bus_w:g}, the `bus_w`"
            )

    @property
    def work_w(self) -> float:
        """The most that captures, steps and booked passes can take at once."""
        return self.capture_w + self.compute_w + self.downlink_w


class Variant(Table, frozen=True):
    """Some satellites whose hardware differs from the fleet's. Each key that is given replaces the one of that name."""

    satellites: Annotated[tuple[Text, ...], Meta(min_length=1)]
    """In the file these are shells, names or titles, with `*` for any text. The loader replaces them with names."""
    camera: bool | None = None
    processor: bool | None = None
    """A satellite that has a `camera` needs one."""
    speedup: _Speedup | None = None
    """How many times as fast as the figures in `[op]` its processor runs a step."""
    terminals: _Terminals | None = None
    storage_mb: Positive | None = None
    max_off_nadir_deg: _OffNadir | None = None
    capture_s: Positive | None = None
    slew_deg_per_s: _SlewRate | None = None
    settle_s: _Seconds | None = None
    frame_km: _Frame | None = None
    array_w: Positive | None = None
    battery_wh: Positive | None = None
    reserve_wh: NonNegative | None = None
    bus_w: NonNegative | None = None
    capture_w: NonNegative | None = None
    compute_w: NonNegative | None = None
    crosslink_w: NonNegative | None = None
    downlink_w: NonNegative | None = None

    @property
    def given(self) -> dict[str, Any]:
        return {key: value for key, value in asdict(self).items() if value is not None}


class Crosslink(Table, frozen=True):
    terminals: _Terminals
    """How many crosslinks a satellite can have at once."""
    max_range_km: Positive
    min_grazing_km: NonNegative
    """How far above the Earth the line of sight must stay."""
    full_rate_km: Positive
    """Beyond this, the rate falls from `max_mbps` with the square of the range, up to `max_range_km`."""
    max_mbps: Positive
    min_mbps: NonNegative
    """A slower contact is not made."""
    min_window_s: _Seconds
    max_window_s: Positive
    """A contact lasts from `min_window_s` to this long."""
    repoint_s: _Seconds
    """The gap that a terminal needs between two contacts."""

    @property
    def tick_s(self) -> int | None:
        """The time step for scheduling crosslinks, in whole seconds up to 5, or None if no step fits.

        It is the longest step of which some multiple lies between `min_window_s` and `max_window_s`.
        """
        return next(
            (s for s in (5, 4, 3, 2, 1) if self.max_window_s // s * s >= max(self.min_window_s, s)), None
        )


class GroundLink(Table, frozen=True):
    min_elevation_deg: Annotated[float, Meta(ge=0, le=89)]
    """A pass lasts while the satellite is at least this high."""
    down_mbps: Positive
    up_mbps: Positive
    repoint_s: _Seconds
    """The gap that an antenna needs between two passes."""


class Ground(Table, frozen=True):
    """The stations' computers, and the lines between stations."""

    speedup: _Speedup
    """How many times as fast as a satellite a station's processor runs a step."""
    backhaul_mbps: Annotated[float, Meta(ge=0.001, le=LARGEST)]
    """The most job data that a station's line carries to other stations, and also the most from them."""


FULL_LIGHT_DEG = 5
"""With the Sun at least this high, a capture is not dimmed."""


class Weather(Table, frozen=True):
    """The light and cloud that captures meet, and how well the cloud is forecast: the optional `[weather]` table."""

    # Darkness makes a product show what a camera would see; that gain was not measured. It is off since the reference
    # day's jobs capture by night too, and would come out black. Turn it on where jobs ask for daylight. See
    # `journal/light-and-cloud.md`.
    dark: bool = False
    """Whether a capture that is taken at night comes out dark."""
    seed: Annotated[int, Meta(ge=0, le=2**31)] | None = None
    """The seed from which moving weather is made up."""
    grib: Text | None = None
    """In place of `seed`, a GRIB file with the total cloud cover."""
    # These two let a study use any week or region. They are off since a limit on cloud would then be judged by weather
    # that the file does not state. See `journal/bugs/a-limit-on-cloud-passed-without-weather.md`.
    repeats: bool = False
    """Whether a job may have a limit on cloud outside the file's times, where its weather repeats."""
    clear_elsewhere: bool = False
    """Whether a job may have a limit on cloud outside the file's area, where the sky is clear."""
    forecast_skill: Annotated[float, Meta(ge=0, le=0.99)] = 0.7
    """The correlation between the forecast and the true cloud cover, one day ahead. At 0 there is no forecast."""

    def __post_init__(self) -> None:
        if self.seed is not None and self.grib is not None:
            raise ValueError("the cloud comes from `seed` or from `grib`; remove one of them")


Yield = Literal["raster", "layers", "detections"]
"""The kinds of output, which `imaging/raster.py` defines."""
BUILT_IN_OPS = ("cloud_mask", "orthorectify", "mosaic", "change")
MOST_FINDS_MB = 64


class OpCost(Table, frozen=True):
    mb_per_s: Annotated[float, Meta(ge=0.001, le=LARGEST)]
    """A step takes the size of its inputs divided by this."""
    output_ratio: Positive
    """A step yields the size of its inputs times this."""
    time_limit_s: Positive | None = None
    """The real seconds for which one plug-in step may compute or sleep. Waiting for a busy host does not count."""
    memory_limit_mb: Positive | None = None
    """The memory that one plug-in step may use on the host. `imaging/plug_ins.py` has the defaults of all limits."""
    size_limit: Annotated[float, Meta(ge=1, le=4)] | None = None
    """How many times its declared size a plug-in's result may be. `real_sizes.py` bounds a chain of them."""
    yields: Yield = "raster"
    """The kind of result that a plug-in returns."""
    # With this only a detector's finds leave each camera's satellite. It is off since the detector then sees nothing
    # beyond its tile. Turn it on for things that are smaller than the tiles' overlap. See `journal/own-processing.md`.
    each_tile: bool = False
    """Whether an order runs this detector on each tile, and not on their mosaic."""
    parameters: Annotated[dict[str, Value], Meta(description="a table of numbers, texts, true or false")] = {}
    """The plug-in's keyword arguments that a job may set, each with its default, which also fixes its type."""
    pixel_bytes: Annotated[int, Meta(ge=1, le=256)] | None = None
    """The size of one pixel of a plug-in's layers. The default is 4, or 4 times an `output_ratio` of over 1."""
    finds_mb: Annotated[float, Meta(gt=0, le=MOST_FINDS_MB)] | None = None
    """The real MB that a detector may return for each capture, however coarse its pixels. The default is 0.5."""

    @property
    def bytes_per_pixel(self) -> float:
        return self.pixel_bytes or 4 * (max(self.output_ratio, 1) if self.yields == "layers" else 1)

    @property
    def pixel_ratio(self) -> float:
        """How many pixels a step yields for each of a raster. Detections have those in which they are found."""
        return 1 if self.yields == "detections" else self.output_ratio * 4 / self.bytes_per_pixel

    def duration_s(self, output_mb: float) -> float:
        """Return how long a step takes, by these figures, that yields `output_mb` by them."""
        return output_mb / self.output_ratio / self.mb_per_s


class Camera(Struct, frozen=True):
    """A satellite's camera, and how quickly the satellite can point it."""

    max_off_nadir_deg: float
    capture_s: float
    slew_deg_per_s: float = math.inf
    settle_s: float = 0
    frame_km: float = TILE_KM

    @property
    def agility(self) -> tuple[float, ...]:
        """What decides which captures can go together. Of each figure, more is better."""
        return self.slew_deg_per_s, -self.settle_s, self.frame_km

    @property
    def beside_km(self) -> float:
        """How far from the camera's aim a tile may be centred."""
        return (self.frame_km - TILE_KM) / 2

    @property
    def longest_turn_s(self) -> float:
        """Captures that lie further apart than this have time for any turn."""
        return self.settle_s + 180 / self.slew_deg_per_s


class Capabilities(Struct, frozen=True):
    """What one node can do. The defaults describe a station."""

    antennas: int
    """How many ground passes the node can have at once. It is 1 for a satellite."""
    terminals: int = 0
    """How many crosslinks the node can have at once."""
    storage_mb: float = math.inf
    camera: Camera | None = None
    operations: dict[str, OpCost] = {}
    """The processing operations that the node can run, with the cost of each on this node."""
    processors: int = 0
    """How many processing steps the node can run at once."""
    speedup: float = 1
    """How many times as fast as the fleet's figures it runs them. `operations` allows for that already."""
    line_mbps: float = math.inf
    """The rate, each way, of a station's line to the others. It is infinite if the line is not limited."""
    power: Power | None = None
    """Without this, the node's energy is not limited."""
    line_lanes: int = 0
    """Plans reserve a limited line as this many equal lanes, on each of which a batch takes about two seconds or more.

    Reservations are in whole seconds, which would otherwise waste most of a fast line.
    """


class CloudMask(Table, frozen=True):
    """The band in which a scene marks its cloud."""

    band: Annotated[int, Meta(ge=1, le=1000)]
    """Its number, counted from 1."""
    values: Annotated[tuple[Annotated[int, Meta(ge=0, le=2**24)], ...], Meta(max_length=1000)] = ()
    """The values that stand for cloud, such as `[8, 9, 10]` in Sentinel-2's SCL. A mask of 0 and 1 needs none."""


class SceneKeys(Table, frozen=True):
    """How to read some of the user's scenes. Each key that is given comes before what the files themselves say."""

    files: Text = "*"
    """The name of a file, with `*` for any text."""
    bands: Annotated[tuple[str, ...], Meta(min_length=3, max_length=1000)] | None = None
    """A name for each band in order. Those called red, green, blue and nir are read."""
    scale: Annotated[float, Meta(gt=0, le=1e6)] | None = None
    offset: Annotated[float, Meta(ge=-1, le=1)] | None = None
    """A reflectance is the stored value times `scale`, plus `offset`."""
    date: Annotated[dt.date, Meta(description="a date without quotes, such as 2026-06-30")] | None = None
    cloud: Literal["none"] | CloudMask | None = None
    """`"none"` for a scene without cloud, or the band that marks it. Otherwise cloud is guessed from the colours."""

    def names(self, file: str) -> bool:
        return fnmatchcase(file, self.files.replace("[", "[[]"))


LARGE_REAL_MB = 16
SMALLEST_PIECE_MB = 0.001
_MARGIN_S, _MARGIN_SHARE = 15, 0.02
_LEAST_POINTING_S = 5
_MAX_LANES = 32
_PERIOD_BATCHES = 20
"""The time that is kept on the lines recurs after as long as this many batches take."""


LABEL_BLOCK, ENVELOPE_BLOCK = 192, 193
"""The types of Overfly's own BPv7 extension blocks."""


class Settings(Table, frozen=True):
    """The settings that describe how Overfly runs the fleet, from the optional `[overfly]` table of the fleet file."""

    byte_scale: Positive = 100_000
    """How many modelled bytes each byte that is really stored or sent stands for."""
    piece_mb: Annotated[float, Meta(ge=SMALLEST_PIECE_MB, le=LARGEST)] = 250
    """The maximum size of a piece. If the file leaves it out, it is lowered to suit short contacts or small storage."""
    open_guard_s: _Guard = 1
    """The time left unreserved at the start of a contact, while both ends set up the link."""
    close_guard_s: _Guard = 4
    """The time left unreserved at the end of a contact, for late pieces and for their custody signals to return."""
    hop_guard_s: _Guard = 1
    """The time from a bundle's arrival, or a step's end, until the next reservation that depends on it."""
    step_guard_s: _Guard = 0.5
    """A processor is reserved this much longer than a step takes, rounded up to a whole second."""
    access_guard_s: _Guard = 3
    """A capture is reserved to end this long before its access window does."""
    command_guard_s: _Guard = 15
    """How late a plan's command may be, anywhere on its way, without harm.

    Each contact on its route stays open this long after it is due, and its first task or transfer starts this long
    after it is due to arrive.
    """
    control_share: Annotated[float, Meta(ge=0.0001, le=0.9)] = 0.002
    """The share of each link's capacity that is set aside for control bundles and custody signals.

    They may use more when they need it.
    """
    spare_storage_share: Annotated[float, Meta(ge=0, le=0.9)] = 0.1
    """The share of each satellite's storage that plans may not reserve, so that rerouted pieces find room."""
    custody_block: Annotated[int, Meta(ge=11, le=255)] = 13
    """The block type of the custody transfer extension. HDTN uses 13 for something else."""
    archive_after_h: Positive = 3
    """A job that ended this long ago moves from the replicated records to the control sites' archives."""
    # Imagery gives products real pixels; that gain was not measured. It is off since Overfly ships none. Give it to
    # try an operation on real scenes. See `journal/imaging.md`.
    imagery: str = ""
    """A GeoTIFF, or a folder of dated ones, to cut captures from in place of synthetic scenes."""
    scene: tuple[SceneKeys, ...] = ()
    """What the scenes do not say of themselves."""
    product_copies: Annotated[int, Meta(ge=2)] = 2
    """How many control sites keep each product. It is delivered once two have it, and the others fetch it then."""
    # An object store frees the sites' disks of products. It is off since it needs a server and its keys. Give it when
    # the products to be kept outgrow the disks. See `journal/object-store.md`.
    product_store: ProductStoreSettings | None = None
    """Where products move to after their delivery."""
    # Numbers let HDTN, which knows no names, forward the fleet's bundles. They are off since only a network's owner
    # knows which are free. Give one where bundles cross other DTN nodes. See `journal/other-dtn-nodes.md`.
    first_ipn: Annotated[int, Meta(ge=1, le=2**62)] | None = None
    """The first node's `ipn:` number. With this, bundles are addressed by number and not by name."""

    def __post_init__(self) -> None:
        if self.custody_block in (LABEL_BLOCK, ENVELOPE_BLOCK):
            raise ValueError(f"`custody_block` is {self.custody_block}, a type that is taken; try 13 or 194")

    def is_large(self, output_mb: float) -> bool:
        """Return whether an output's real bytes are too many to hold in memory at once."""
        return output_mb > LARGE_REAL_MB * self.byte_scale


_T = TypeVar("_T", bound=Table)


def _with(table: _T, keys: dict[str, Any]) -> _T:
    """Return `table` with those of `keys` that it has. Raise `ValueError` if that breaks one of its rules."""
    return type(table)(**{key: keys.get(key, value) for key, value in asdict(table).items()})


class Fleet(Struct, frozen=True, dict=True):
    name: str
    epoch: dt.datetime
    satellites: tuple[Elements, ...]
    stations: tuple[Station, ...]
    satellite: Hardware
    crosslink: Crosslink
    ground_link: GroundLink
    ops: dict[str, OpCost]
    settings: Settings = Settings()
    policy: Policy = Policy()
    scenes: tuple[str, ...] = ()
    """The paths of the GeoTIFFs that `settings.imagery` names."""
    weather: Weather | None = None
    ground: Ground | None = None
    """Without this, every step runs in orbit and the lines between stations are not limited."""
    power: Power | None = None
    """Without this, no battery limits anything."""
    variants: tuple[Variant, ...] = ()
    """Where several name one satellite, the later overrides the earlier."""
    origin: "Fleet | None" = None
    """The first version, if this is a roster: see `roster.py`. Only a roster has the fields that follow."""
    joined: dict[str, float] = {}
    """From when each node serves that the first version lacks, in the order of their numbers."""
    leaving: dict[str, float] = {}
    """From when each node is to be gone that a version has taken away, whether or not it has gone."""
    retired: dict[str, float] = {}
    """From when each of those really is gone, once it has been drained."""
    places: dict[str, Place] = {}
    """Where the nodes that have joined a cluster listen."""

    @property
    def first(self) -> "Fleet":
        return self.origin or self

    @cached_property
    def rosters(self) -> dict[object, "Fleet"]:
        """The rosters that have lately been grown from this fleet, which all nodes of a simulation share."""
        return {}

    def become(self, roster: "Fleet") -> None:
        """Take on another roster in place. Only an `Almanac` does so, to a copy of its own."""
        for field in self.__struct_fields__:
            force_setattr(self, field, getattr(roster, field))
        force_setattr(self, "origin", roster.first)
        vars(self).clear()
        vars(self).update(
            vars(roster), names=roster.names, index=roster.index, capabilities=roster.capabilities
        )

    def has_retired(self, node: str, time_s: float) -> bool:
        return self.retired.get(node, math.inf) < time_s

    def serves(self, node: str, time_s: float) -> bool:
        """Return whether a node of the roster has joined by a time, and has not retired before it."""
        return self.joined.get(node, -math.inf) <= time_s and not self.has_retired(node, time_s)

    def off_duty(self, time_s: float) -> set[str]:
        """Return the nodes that take no new work, since they have yet to join or have been told to leave."""
        return {*self.leaving, *(node for node, from_s in self.joined.items() if time_s < from_s)}

    @property
    def each_tile(self) -> list[str]:
        """The detectors that an order runs on each tile."""
        return [op for op, cost in self.ops.items() if cost.each_tile]

    @cached_property
    def capabilities(self) -> dict[str, Capabilities]:
        """What each node can do, by name."""
        given: dict[str, dict[str, Any]] = {}
        for variant in self.variants:
            for name in variant.satellites:
                given[name] = given.get(name, {}) | variant.given
        usual = self._satellite_with({})
        satellites = {
            s.name: self._satellite_with(given[s.name]) if s.name in given else usual for s in self.satellites
        }
        return satellites | {station.name: self._capabilities_of(station) for station in self.stations}

    def _satellite_with(self, keys: dict[str, Any]) -> Capabilities:
        hardware, speedup, processors = (
            _with(self.satellite, keys),
            keys.get("speedup", 1),
            keys.get("processor", True),
        )
        rate = hardware.slew_deg_per_s or math.inf
        camera = Camera(
            hardware.max_off_nadir_deg, hardware.capture_s, rate, hardware.settle_s, hardware.frame_km
        )
        return Capabilities(
            antennas=1,
            terminals=keys.get("terminals", self.crosslink.terminals),
            storage_mb=hardware.storage_mb,
            camera=camera if keys.get("camera", True) else None,
            operations=self._ops_at(speedup) if processors else {},
            processors=int(processors),
            speedup=speedup,
            power=self.power and _with(self.power, keys),
        )

    @cached_property
    def largest_store_mb(self) -> float:
        """The most storage on any satellite that can run steps."""
        nodes = (self.capabilities[satellite.name] for satellite in self.satellites)
        return max(node.storage_mb for node in nodes if node.processors)

    @property
    def can_merge(self) -> bool:
        """Whether some station can make a mosaic of other jobs' products."""
        return self.ground is not None and "mosaic" in self.ops and any(it.processors for it in self.stations)

    @property
    def has_plug_ins(self) -> bool:
        return any(op not in BUILT_IN_OPS for op in self.ops)

    @cached_property
    def most_terminals(self) -> int:
        """The most crosslinks that any satellite can have at once."""
        return max(node.terminals for node in self.capabilities.values())

    def _capabilities_of(self, station: Station) -> Capabilities:
        if (ground := self.ground) is None:
            return Capabilities(station.antennas)
        return Capabilities(
            station.antennas,
            operations=self._ops_at(ground.speedup) if station.processors else {},
            processors=station.processors,
            speedup=ground.speedup,
            line_mbps=ground.backhaul_mbps,
            line_lanes=min(max(int(2 * ground.backhaul_mbps / 8 / self.batch_mb), 1), _MAX_LANES),
        )

    @cached_property
    def cameras(self) -> dict[Camera, list[int]]:
        """Each kind of camera in the fleet, with the numbers of the satellites that have it."""
        cameras: dict[Camera, list[int]] = {}
        for number, node in enumerate(self.capabilities.values()):
            if node.camera:
                cameras.setdefault(node.camera, []).append(number)
        return cameras

    @cached_property
    def longest_turn_s(self) -> float:
        """The longest time that any satellite can need between two captures. It is 0 if all turn in no time."""
        return max((camera.longest_turn_s for camera in self.cameras), default=0)

    def _ops_at(self, speedup: float) -> dict[str, OpCost]:
        return {op: replace(cost, mb_per_s=cost.mb_per_s * speedup) for op, cost in self.ops.items()}

    @cached_property
    def titles(self) -> dict[str, str]:
        """The title of each satellite that has one, by name."""
        return {satellite.name: satellite.title for satellite in self.satellites if satellite.title}

    def without_batteries(self) -> "Fleet":
        return replace(self, power=None)

    @property
    def batch_mb(self) -> float:
        """The most data that a plan sends in one slot: a piece, or several small ones."""
        return max(self.settings.piece_mb, self.policy.transfers.batch_mb)

    def plannable_storage_mb(self, node: str) -> float:
        """Return how many MB of a node's storage plans may reserve. The rest is left for rerouted and spare pieces."""
        return self.capabilities[node].storage_mb * (1 - self.settings.spare_storage_share)

    def has_outgrown(self, planned_mb: float, size_mb: float) -> bool:
        """Return whether an output is too large for its planned number of pieces, which may then fit no contact."""
        return size_mb > 2 * self.settings.piece_mb * self.artifact(planned_mb).piece_count

    def artifact(self, size_mb: float, readers: tuple[str, ...] = ()) -> Artifact:
        """Return the `Artifact` for an output of `size_mb`, divided into equal pieces of at most `piece_mb`."""
        return Artifact(size_mb, self.piece_count(size_mb), readers)

    def piece_count(self, size_mb: float) -> int:
        return max(1, math.ceil(size_mb / self.settings.piece_mb - 1e-9))

    @cached_property
    def names(self) -> tuple[str, ...]:
        """The names of all nodes, satellites first. Arrays with an entry per node are indexed in this order."""
        return tuple(s.name for s in self.satellites) + tuple(s.name for s in self.stations)

    @cached_property
    def index(self) -> dict[str, int]:
        return {name: i for i, name in enumerate(self.names)}

    @cached_property
    def numbers(self) -> dict[str, int]:
        """Each node's lasting number. A station's `index` is only its place in arrays, and rises as satellites join."""
        return (
            {name: i for i, name in enumerate((*self.first.names, *self.joined))}
            if self.joined
            else self.index
        )

    def ipn_number(self, node: str) -> int:
        """Return the number by which other DTN software knows a node."""
        return (self.settings.first_ipn or 1) + self.numbers[node]

    @cached_property
    def sites(self) -> tuple[str, ...]:
        """The control sites, which hold the job records and the delivered products. There are at least two."""
        return tuple(s.name for s in self.stations if s.control)

    @property
    def merging_sites(self) -> tuple[str, ...]:
        """The control sites that have processors, and so can read a product where it lies."""
        return tuple(s.name for s in self.stations if s.control and s.processors)

    @property
    def margin_s(self) -> float:
        """The time assumed for a contact's opening and closing guards when the contact plan and piece size are chosen.

        It is usually more than the guards need, so that tuning them, or lengthening them for a faster clock, changes
        neither the contact plan nor the piece size.
        """
        guards_s = self.settings.open_guard_s + self.settings.close_guard_s
        return max(guards_s, min(_MARGIN_S, self.crosslink.max_window_s / 4))

    @property
    def margin_share(self) -> float:
        """The share of a link assumed for control traffic when the contact plan and piece size are chosen.

        It is usually more than `control_share`, so that tuning that setting changes neither.
        """
        return max(self.settings.control_share, _MARGIN_SHARE)

    @property
    def pointing_s(self) -> float:
        """How long before a booked pass its two ends should have word of it, and turn towards each other."""
        return max(self.ground_link.repoint_s, self.settings.command_guard_s, _LEAST_POINTING_S)

    @cached_property
    def line_mbps(self) -> float:
        """The rate of each station's line. It is infinite unless the fleet file limits it."""
        return self.capabilities[self.stations[0].name].line_mbps

    @cached_property
    def working_stations(self) -> frozenset[str]:
        """The stations that take commands and hold data under their own names, as satellites do.

        They are those whose lines a plan must reserve. Any other passes on by itself whatever comes down to it.
        """
        return frozenset(s.name for s in self.stations if self.capabilities[s.name].line_lanes)

    def line_s(self, size_mb: float) -> float:
        """Return how long job data takes from one station to another."""
        return size_mb * 8 / self.line_mbps

    def kept_line_time_s(self, share: float) -> tuple[int, int]:
        """Return a period, and how much of the end of each is kept free on all lines to leave `share` of them."""
        lane_mb_per_s = self.line_mbps / 8 / max(self.capabilities[self.stations[0].name].line_lanes, 1)
        batch_s = max(math.ceil(self.batch_mb / lane_mb_per_s), 1)
        return _PERIOD_BATCHES * batch_s, round(_PERIOD_BATCHES * share) * batch_s

    @cached_property
    def station_names(self) -> frozenset[str]:
        return frozenset(station.name for station in self.stations)

    def is_station(self, name: str) -> bool:
        return name in self.station_names

    @cached_property
    def ground_addresses(self) -> frozenset[str]:
        return self.station_names | {GROUND}

    def is_on_ground(self, address: str) -> bool:
        return address in self.ground_addresses

    def address(self, name: str) -> str:
        """Return the address under which a node holds data.

        That is its name. But where lines are not limited, one station is as good as another, and all are GROUND.
        """
        return GROUND if name in self.station_names and name not in self.working_stations else name
