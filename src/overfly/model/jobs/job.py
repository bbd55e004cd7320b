"""A job as an analyst submits it, and the record that ground control keeps of it."""

import math
from collections.abc import Container, Mapping, Sequence
from datetime import datetime
from functools import cached_property
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from overfly.model.codec import Extensible
from overfly.model.identity import FIRST_ERA, Era, JobId
from overfly.model.inputs.fields import Latitude, Longitude
from overfly.model.inputs.parameters import Parameters
from overfly.model.jobs.captures import BaselineBox, Capture
from overfly.model.operations.latency import Part

CAPTURE = "capture"
PRODUCT = "product"
DOWNLINK = "downlink"
CLOUD_MASK = "cloud_mask"
ORTHORECTIFY = "orthorectify"
MOSAIC = "mosaic"

Status = Literal["accepted", "capturing", "processing", "downlinking", "delivered", "failed", "cancelled"]
UNDER_WAY: tuple[Status, ...] = ("accepted", "capturing", "processing", "downlinking")
"""The statuses of a job that has not ended.

A job moves through them only in this order, and then ends as delivered, failed or cancelled.
"""
DEFAULT_DEADLINE_S = 10800
Limit = Literal["jobs", "capture_gb", "fair_share", "queue", "paused", "disk"]
"""Why a job can be refused without being planned: one of an analyst's limits, a pause in admission, or full disks."""
Start = Literal["now", "when_possible"]
"""Whether a job starts `not_before_s` after its submission, or then waits for its captures' daylight and window."""
IfCloudy = Literal["fail", "deliver_best"]
"""What becomes of a job when a tile has been too cloudy, and there is no time left to capture it again."""
Outline = tuple[tuple[tuple[float, float], ...], ...]
"""An area, as rings of (longitude, latitude). A ring within another is a hole in it."""
Ring = Annotated[tuple[tuple[Longitude, Latitude], ...], Meta(min_length=3)]


def beside(lon: float, other_lon: float) -> float:
    """Return `lon`, moved by 360 degrees if that brings it nearer to the other."""
    return lon + 360 * round((other_lon - lon) / 360)


class Step(Extensible, frozen=True, omit_defaults=True, gc=False):
    id: str
    op: str
    inputs: tuple[str, ...] = ()
    lat: float = 0.0
    lon: float = 0.0
    size_mb: float = 0.0
    min_sun_elevation_deg: float | None = None
    window: tuple[datetime, datetime] | None = None
    """The times between which a capture must begin and end."""
    max_off_nadir_deg: float | None = None
    max_cloud_percent: float | None = None
    """The most cloud that the mask on board may find in a capture. One with more is taken again."""
    outline: Outline = ()
    """The part of a capture's tile that is wanted, if not all. `size_mb` is then that of the box around it.

    A `product` step may have one too, if that product is one rectified tile. It is still taken at its whole size.
    """
    baseline_s: float | None = None
    """The mission time of the past imagery that `change` compares a capture with, if not the default."""
    before_baseline: bool = False
    """Whether it is the imagery that a capture at `baseline_s` would be compared with by default."""
    job: str = ""
    """The key of the job whose product a `product` step stands for."""
    era: Era = FIRST_ERA
    yields: str = "raster"
    """That job's era, and the kind of its product. Admission fills in these two, and `size_mb`."""
    parameters: Parameters = ()
    """What a plug-in is given in place of the fleet file's defaults."""
    satellite: str = ""
    """The only satellite that may take a capture, if not any."""
    pixel_m: float | None = None
    """The side of the pixels that a processing step yields, or in which it finds detections, if that was ordered."""
    extent_deg: tuple[float, float, float, float, float] | None = None
    """The box around a `product` step's captures, and their ground in square degrees. Admission fills this in."""
    captured_mb: float = 0.0
    """If a `product` step reads a shared tile, the size of that one's capture. Admission fills this in too."""
    baseline_boxes: tuple[BaselineBox, ...] = ()
    """The ground of a capture that `change` compares with another time than `baseline_s`. A later box lies on top."""

    @property
    def source(self) -> JobId:
        return JobId(self.job, self.era)

    def window_s(self, epoch: datetime) -> tuple[float, float]:
        """Return `window` in mission seconds. Without one, it is all of time."""
        if self.window is None:
            return -math.inf, math.inf
        return (self.window[0] - epoch).total_seconds(), (self.window[1] - epoch).total_seconds()


class Job(Extensible, frozen=True, dict=True):
    """A valid job. Each step comes after its inputs, so the downlink is last."""

    key: str
    steps: tuple[Step, ...]
    priority: Literal["routine", "urgent"] = "routine"
    deadline_s: float = DEFAULT_DEADLINE_S
    not_before_s: float = 0
    start: Start = "now"
    if_cloudy: IfCloudy = "fail"
    dates_s: tuple[float, float] | UnsetType = UNSET
    """The `datetime` of a STAPI order. Its `not_before_s`, `deadline_s` and windows follow from that at each try."""
    preview: bool = False
    """Whether a small picture of each capture comes down at once."""
    sites: tuple[str, ...] = ()
    """The control sites at which the product is wanted, since the jobs that read it are to run there."""

    def with_window(self, window: tuple[datetime, datetime] | None) -> "Job":
        """Return the job with this window for each of its captures."""
        steps = (replace(step, window=window) if step.op == CAPTURE else step for step in self.steps)
        return replace(self, steps=tuple(steps))

    @cached_property
    def step(self) -> dict[str, Step]:
        return {step.id: step for step in self.steps}

    @cached_property
    def readers(self) -> dict[str, tuple[str, ...]]:
        """For each step, the steps that take its output."""
        readers: dict[str, tuple[str, ...]] = dict.fromkeys(self.step, ())
        for step in self.steps:
            for source in step.inputs:
                readers[source] += (step.id,)
        return readers

    @cached_property
    def product_steps(self) -> tuple[Step, ...]:
        """The steps that stand for other jobs' products: see `sources.py`."""
        return tuple(step for step in self.steps if step.op == PRODUCT)

    @cached_property
    def source_keys(self) -> tuple[str, ...]:
        """The keys of the jobs whose products it reads."""
        return tuple(dict.fromkeys(step.job for step in self.product_steps))

    @property
    def product(self) -> str:
        """The id of the step whose output is downlinked as the job's product."""
        return self.steps[-1].inputs[0]


def unneeded_steps(readers: Mapping[str, Sequence[str]], saved: Container[str]) -> set[str]:
    """Return the steps whose outputs are no longer needed, given the steps whose outputs are `saved`.

    An output is needed until each step that reads it has a saved output, or is itself no longer needed. The downlink
    is needed until the job ends. `readers` gives each step's readers, in the job's order. It may be only a part of the
    job, and a step that it leaves out counts as needed.
    """
    unneeded: set[str] = set()
    for step, its_readers in reversed(list(readers.items())):
        if its_readers and all(reader in saved or reader in unneeded for reader in its_readers):
            unneeded.add(step)
    return unneeded


class Parts(Extensible, frozen=True):
    """The number and total size of the parts in which a large product is stored: one for each downlinked piece."""

    count: int
    size_bytes: int

    def start_byte(self, index: int) -> int:
        return self.size_bytes * index // self.count


class Delivery(Extensible, frozen=True, omit_defaults=True):
    """Identifies a job's delivered product: the step and attempts that made it, its checksum and its size."""

    step: str
    attempts: dict[str, int]
    sha256: str
    size_mb: float
    parts: Parts | None = None
    sites: tuple[str, ...] = ()
    """The sites to which it was delivered, if its key did not choose them. It belongs at them while they are up."""
    era: Era = FIRST_ERA
    """The era in which the product's job was admitted."""
    captures: tuple[Capture, ...] = ()
    """Where and when the product says that it was captured, in the order in which it lays them on each other.

    They outlast the product and its job's history. There are none before data format 11, or past `MAX_CAPTURES`.
    """
    owner: str = ""
    """The job's owner, for the case that only the product is left. There is none before data format 11."""

    @property
    def part_count(self) -> int:
        """How many parts it is stored and sent in. A small product has one."""
        return self.parts.count if self.parts else 1

    @property
    def part_mb(self) -> float:
        return self.size_mb / self.part_count


class JobRecord(Extensible, frozen=True, omit_defaults=True):
    """A job's status and times, as stored in the replicated records and returned by the API."""

    key: str
    status: Status
    fingerprint: str
    priority: str
    start_s: float
    due_s: float
    expected_s: float
    """When the product should be on the ground, by the latest plan."""
    ended_s: float | None = None
    reason: str | None = None
    delivery: Delivery | None = None
    setback: str | None = None
    """The latest failure that names this job."""
    owner: str = ""
    """The name on the token that submitted the job."""
    submitted_s: float = 0.0
    likely_by_s: float | None = None
    """The time by which nine in ten jobs with such a plan are delivered. It changes with `expected_s`."""
    era: Era = FIRST_ERA
    """The era of the records in which the job was admitted. With the key, it names the job for ever."""
    removed: str | None = None
    """Why the product is gone, if it is: its owner has `deleted` it, or it has `expired`."""
    spent_s: dict[Part, float] | None = None
    """A delivered job's latency by cause, where that is known. The parts add up to `ended_s` less `start_s`."""

    @property
    def job_id(self) -> JobId:
        return JobId(self.key, self.era)

    @property
    def ended(self) -> bool:
        return self.status not in UNDER_WAY


class Quote(Extensible, frozen=True):
    """The result of a dry run: the schedule that a job would get if it were submitted now.

    Nothing is reserved, so a later answer may differ.
    """

    start_s: float
    due_s: float
    first_capture_s: float
    """For a job without captures, this is when it would take its first input."""
    expected_s: float
    """When the product would be on the ground."""
    earliest_deadline_s: float
    """The shortest `deadline_s` with which this plan would be admitted."""
    satellites: tuple[str, ...]
    """The satellites that would take the job's images."""
    likely_by_s: float | None = None
    """The time by which nine in ten jobs with such a plan are delivered."""
    nodes: dict[str, str] = {}
    """The node on which each step but the downlink would run, by the step's id."""
    stations: tuple[str, ...] = ()
    """Those of `nodes` that are on the ground."""
    captures_s: dict[str, float] = {}
    """When each capture would begin, by the step's id."""
    submitted_s: float = 0
    """When the job was taken to be submitted. Its start is later if it waits for daylight, a window or a time."""


class ErrorBody(Struct, frozen=True, omit_defaults=True):
    """The body of every answer that is not a success."""

    reason: str
    status: Status | None = None
    job: JobRecord | None = None
    """The job's record. It is given, with `status`, when the job's status is the reason that the call failed."""
    refused: bool = False
    """True if the job was refused admission. Its key then stays free for another submission."""
    earliest_deadline_s: float | None = None
    """With a refusal: the shortest `deadline_s` that would have been admitted, if one is known."""
    limit: Limit | None = None
    """With a refusal: which of the analyst's limits was reached, if that is the reason, or `paused`."""
    retry_after_s: float | None = None
    """With a refusal for a load that will pass: the mission seconds to wait before submitting the job again.

    The `Retry-After` header has the same wait in seconds of wall time.
    """
    may_pass: bool = False
    """With a refusal: true if a limit, other jobs or an outage may be the cause, so that it may be admitted later."""


class Credit(Extensible, frozen=True, array_like=True):
    tries: int
    """How many more tries the leader has room for."""
    senior_wall_s: float = math.inf
    """One more may come, of a job that has waited longer than this."""


class Grant(Extensible, frozen=True, array_like=True):
    """The credits that the leader gives a site with its answer to a submission: see `service/credits.py`."""

    shared: Credit
    own: Credit
    """What the leader would take from the same sender."""
    patience: float
    """For how many wall seconds a routine job is turned away, for each second of its deadline, before it is refused."""
    awaited: tuple[int, ...] = ()
    """The marks of the jobs that have a place, and may need another try to hear their answers."""
    is_presumed: bool = False
    """Whether the leader has not answered, so that the site only takes it to have no room."""


class Answer(Extensible, frozen=True):
    """What a control site says to a client: an HTTP status code and what goes with it."""

    code: int
    record: JobRecord | None = None
    reason: str | None = None
    earliest_deadline_s: float | None = None
    """With a refusal: the shortest `deadline_s` that would have been admitted, if one is known."""
    body: bytes | None = None
    """Any content besides a record: a product or a part of one, an overview, or a segment of the archive."""
    quote: Quote | None = None
    limit: Limit | None = None
    retry_after_s: float | None = None
    """With a refusal for a load that will pass: how long to wait before submitting the job again."""
    retry_after_wall_s: int | None = None
    is_refusal: bool = False
    """Whether a job was refused admission, which leaves its key free."""
    may_pass: bool = False
    grant: Grant | None = None
    mark: bytes = b""
    """With a leader's answer to a change: the sealed mark of records that have it (`runtime/etcd/witnesses.py`)."""
    queued_s: float | None = None
    """With bytes that have crossed a limited line: when they were queued for it, perhaps for an earlier request."""
