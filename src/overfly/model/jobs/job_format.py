"""Parses and writes a job's JSON form, and computes the sizes and durations of its steps.

Only a job's form is judged here. Whether the fleet can do it is for the planner to say, so the limits here are far
beyond what any fleet could serve. They only keep absurd input away from the planner.
"""

import hashlib
import math
from collections import Counter
from collections.abc import Callable, Mapping
from datetime import UTC, datetime
from itertools import accumulate
from typing import Annotated, Any, Literal
from urllib.parse import quote

import msgspec
from msgspec import Meta, Struct

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import BUILT_IN_OPS, FULL_LIGHT_DEG, Fleet
from overfly.model.inputs.fields import (
    MAX_NAME_CHARS,
    Latitude,
    Longitude,
    Table,
    ZonedTime,
    convert,
    is_name,
    shown,
    suggestion,
)
from overfly.model.inputs.parameters import arguments_of, parameters_of
from overfly.model.jobs.captures import MAX_CAPTURES, BaselineBox, PastTime
from overfly.model.jobs.job import (
    CAPTURE,
    CLOUD_MASK,
    DOWNLINK,
    MOSAIC,
    ORTHORECTIFY,
    PRODUCT,
    IfCloudy,
    Job,
    Outline,
    Ring,
    Start,
    Step,
    beside,
)
from overfly.model.jobs.missing_ground import as_parameters, missing_in
from overfly.model.messaging.real_sizes import check_growth

MAX_STEPS = 500
MAX_SIZE_MB = 1e12
_MIN_SIZE_MB = 1e-12
MAX_DEADLINE_S = 366 * 86_400
MAX_NOT_BEFORE_S = 30 * 86_400
DEFAULT_DEADLINE_S = 10_800.0
DAYLIGHT_DEG = 10.0
"""How high the Sun must be at the captures of an order that does not say."""
MAX_VALUES = 20_000
"""The most JSON values in a request body. The cost of validation depends more on this count than on the size."""
MAX_OUTLINE_POSITIONS = 1024
"""The most positions in a capture's outline, which goes up to the satellite with each command."""
MIN_OUTLINE_DEG, OUTLINE_REACH_DEG = 0.00015, 0.1
"""The least width and height of an outline, and how far it may lie from its tile's centre, in degrees of latitude."""
GEOTIFF, GEOJSON = "image/tiff", "application/geo+json"
_RINGS = "a list of rings, each a list of three or more positions: [longitude, latitude]"
_BOXES = f"a list of up to {MAX_CAPTURES} boxes, each [west, south, east, north, time_s]"
_NAME = f"printable text of 1 to {MAX_NAME_CHARS} characters"
_Name = Annotated[str, Meta(description=_NAME)]
_WINDOW = 'two times with their zones, such as ["2027-01-04T09:00:00Z", "2027-01-04T12:00:00Z"]'
_STEP_COUNT = Meta(min_length=1, max_length=MAX_STEPS)


class _JobJson(Table, frozen=True):
    key: _Name
    """The job's name, of 1 to 256 printable characters. The same job under the same key is one job."""
    steps: Annotated[tuple[object, ...], _STEP_COUNT, Meta(description="a list of one or more steps")]
    """In any order. They form a graph without cycles, with one `downlink` as its only sink."""
    priority: Literal["routine", "urgent"] = "routine"
    """An urgent job may move the steps of routine jobs, but never makes an admitted job late."""
    deadline_s: Annotated[float, Meta(gt=0, le=MAX_DEADLINE_S)] = DEFAULT_DEADLINE_S
    """The time from the job's start to its delivery.

    With eight hours or more, a routine job leaves the next overflights of a crowded place to others.
    """
    not_before_s: Annotated[float, Meta(ge=0, le=MAX_NOT_BEFORE_S)] = 0.0
    """The job starts this long after its first submission. Nothing is captured before that."""
    start: Start = "now"
    """With `when_possible`, the start is put off until a capture has its daylight and its `window`.

    With under two hours of daylight left, that is the next morning.
    """
    if_cloudy: IfCloudy = "fail"
    """What happens when a tile has been too cloudy, and cannot be captured again in time."""
    preview: bool = False
    """Whether a small picture of each capture comes down at once. Jobs that differ only in this are the same job."""
    sites: Annotated[
        tuple[_Name, ...], Meta(max_length=MAX_STEPS, description="a list of control sites")
    ] = ()
    """With `[ground]`, the control sites that are to get the product, so that other jobs can read it there.

    It still goes to two sites at least, and not to one that is down. A token with a quota cannot choose.
    """

    def __post_init__(self) -> None:
        if not is_name(self.key):
            raise ValueError(f"`key` must be {_NAME}, not {shown(self.key)}")


class _StepJson(Struct, frozen=True):
    """The fields that every step has. Its `op` decides which of the next three types it is."""

    id: _Name
    op: str

    def __post_init__(self) -> None:
        if not is_name(self.id):
            raise ValueError(f"`id` must be {_NAME}, not {shown(self.id)}")


class _CaptureJson(Table, frozen=True):
    """A capture. Each field is passed on to the `Step` field of the same name."""

    id: str
    op: str
    """This is `capture`."""
    lat: Latitude
    lon: Longitude
    size_mb: Annotated[float, Meta(gt=0, le=MAX_SIZE_MB)]
    """The size of the raw capture: of the whole tile, or of the box around its `outline`."""
    min_sun_elevation_deg: Annotated[float, Meta(ge=-90, le=90)] | None = None
    """How high the Sun must be. Without this, the capture may be taken by night."""
    window: Annotated[tuple[str, str], Meta(description=_WINDOW)] | None = None
    """Two times with their zones, between which the capture begins and ends."""
    max_off_nadir_deg: Annotated[float, Meta(ge=0.1, le=90)] | None = None
    """The steepest view, if that is less than the camera's."""
    max_cloud_percent: Annotated[float, Meta(ge=0, le=100)] | None = None
    """A capture with more cloud is taken again. Its only reader must be a `cloud_mask` with no other input."""
    outline: Annotated[tuple[Ring, ...], Meta(description=_RINGS)] = ()
    """The part of the tile that is wanted, as rings of `[lon, lat]` with 256 positions at most.

    A ring within another is a hole.
    """
    baseline_s: PastTime | None = None
    """The mission time, which may be negative, with which `change` compares this capture."""
    before_baseline: bool = False
    """Whether `change` goes back from `baseline_s` by a month or a scene, as it otherwise does from the capture."""
    baseline_boxes: Annotated[tuple[BaselineBox, ...], Meta(max_length=MAX_CAPTURES, description=_BOXES)] = ()
    """Ground that is compared with another time, as `[west, south, east, north, time_s]`. A later box lies on top.

    Where boxes overlap and their times have different vegetation, there is no data.
    """
    satellite: Annotated[str, Meta(max_length=200)] = ""
    """The only satellite that may take it. Without this, any may."""
    inputs: Annotated[tuple[object, ...], Meta(description="left out")] = ()
    """A capture has none."""

    def __post_init__(self) -> None:
        if self.inputs:
            raise ValueError("a capture takes no `inputs`; remove them")
        if self.outline:
            check_outline(self.outline, self.lat, self.lon)
        if self.baseline_boxes and (self.baseline_s is None or self.before_baseline):
            raise ValueError("`baseline_boxes` need a `baseline_s` for the rest, and no `before_baseline`")
        if any(south > north for _, south, _, north, _ in self.baseline_boxes):
            raise ValueError(f"`baseline_boxes` has a south that is north of its north; give {_BOXES}")


def check_outline(outline: Outline, lat: float, lon: float) -> None:
    """Raise `ValueError` unless `outline` is a part of the tile with this centre."""
    lons, lats = zip(*((beside(x, lon), y) for ring in outline for x, y in ring), strict=True)
    if len(lats) > MAX_OUTLINE_POSITIONS:
        raise ValueError(f"`outline` has {len(lats)} positions; simplify it to {MAX_OUTLINE_POSITIONS}")
    narrowing = max(math.cos(math.radians(lat)), 0.05)
    for values, centre, scale in ((lons, lon, narrowing), (lats, lat, 1)):
        if max(max(values) - centre, centre - min(values)) * scale > OUTLINE_REACH_DEG:
            raise ValueError(
                "`outline` reaches beyond the tile, which is 20 km across and centred on `lat` and `lon`; "
                "cut it to fit, and give each position as [longitude, latitude]"
            )
        if max(values) - min(values) < MIN_OUTLINE_DEG:
            raise ValueError(f"`outline` must span at least {MIN_OUTLINE_DEG:.5f} degrees each way; widen it")


class _ProductJson(Table, frozen=True):
    """Another job's product, on a fleet with `[ground]`. The steps that read it run at stations."""

    id: str
    op: str
    """This is `product`."""
    job: _Name
    """The key of a job whose product you may fetch. It may be delivered, or still under way."""
    outline: Annotated[tuple[Ring, ...], Meta(description=_RINGS)] = ()
    """The ground that is wanted, if that job only captures, masks and rectifies one whole tile.

    This job's product then shows no other ground of it, and `change` may read it.
    """
    inputs: Annotated[tuple[object, ...], Meta(description="left out")] = ()
    """It has none."""

    def __post_init__(self) -> None:
        if self.inputs:
            raise ValueError("a product takes no `inputs`; remove them")
        if not is_name(self.job):
            raise ValueError(f"`job` must be {_NAME}, not {shown(self.job)}")


class _OperationJson(Table, frozen=True):
    """A processing step or the downlink."""

    id: str
    op: str
    """An operation from the fleet's `[op]` table, or `downlink`, whose one input is the product."""
    inputs: Annotated[
        tuple[str, ...], _STEP_COUNT, Meta(description="a list of one or more step ids in quotes")
    ]
    """The ids of the steps that it reads. Later ones lie on top in a mosaic, and are the later state in a change."""
    parameters: Annotated[dict[str, object], Meta(description='an object such as {"contrast": 20}')] = {}
    """Values for any of the `parameters` that the fleet file declares for a plug-in."""
    pixel_m: Annotated[float, Meta(ge=0.001, le=1e6)] | None = None
    """The side of the step's pixels, or of those in which it finds detections, however small the area is.

    It must be the one that the captures' sizes give. Without it, a small area gets finer pixels, so that it has 4,096.
    """
    missing: Annotated[tuple[Ring, ...], Meta(description=_RINGS)] = ()
    """For a mosaic that joins products of `change`: the ground that was ordered too, but has no product."""

    def __post_init__(self) -> None:
        if sum(map(len, self.missing)) > MAX_OUTLINE_POSITIONS:
            raise ValueError(f"`missing` has too many positions; simplify it to {MAX_OUTLINE_POSITIONS}")
        if len(set(self.inputs)) < len(self.inputs):
            source, _ = Counter(self.inputs).most_common(1)[0]
            raise ValueError(f"`inputs` repeats {shown(source)}; name it once")
        if self.op == DOWNLINK and len(self.inputs) != 1:
            raise ValueError("`inputs` of a downlink must name one step, the product; join the others first")
        if self.op in (DOWNLINK, CLOUD_MASK) and self.pixel_m is not None:
            raise ValueError(f"{self.op} takes no `pixel_m`; give it to the step that rectifies the picture")


def parse_job(raw: object, fleet: Fleet) -> Job:
    """Validate the decoded JSON `raw` and return it as a `Job`. Raise `InputError` if anything in it is invalid."""
    job = _parse_form(raw, fleet)
    _check_sites(job, fleet)
    for step in job.product_steps:
        _check_product_step(job, step, fleet)
    _check_missing(job)
    if job.product_steps:
        _check_readers_of_products(job, fleet)
    else:
        check_outputs(job, fleet)
    for step in job.steps:
        if step.max_cloud_percent is not None:
            _check_cloud_limit(job, step, fleet)
    return job


def check_outputs(job: Job, fleet: Fleet) -> None:
    """Raise `InputError` if a step cannot read what it would get. Of other jobs' products, only admission knows."""
    _check_inputs(job, fleet)
    if fleet.has_plug_ins:
        check_growth(job.steps, output_sizes_mb(job, fleet), fleet)


def kinds_of(job: Job, fleet: Fleet) -> dict[str, str | None]:
    """Return what each step yields. It is None for a plug-in which the fleet has not had since a restore.

    A built-in operation yields what it reads.
    """
    kinds: dict[str, str | None] = {}
    for step in job.steps[:-1]:
        if not step.inputs:
            kinds[step.id] = step.yields
        elif step.op in BUILT_IN_OPS:
            kinds[step.id] = kinds[step.inputs[0]]
        else:
            kinds[step.id] = fleet.ops[step.op].yields if step.op in fleet.ops else None
    return kinds


def job_for_any_fleet(raw: object) -> Job | None:
    """Return `raw` as a `Job`, or None if its form is invalid whatever operations and imagery a fleet has."""
    try:
        return _parse_form(raw, None)
    except InputError:
        return None


def _parse_form(raw: object, fleet: Fleet | None) -> Job:
    job = convert(raw, _JobJson, "job")
    steps: dict[str, Step] = {}
    for position, raw_step in enumerate(job.steps):
        step = _parse_step(raw_step, f"steps[{position}]", fleet)
        if steps.setdefault(step.id, step) is not step:
            raise InputError(f"steps[{position}]: `id` {step.id!r} is repeated; give each step its own")
    terms = job.priority, job.deadline_s, job.not_before_s, job.start, job.if_cloudy
    return Job(job.key, _in_order(steps), *terms, preview=job.preview, sites=tuple(sorted(set(job.sites))))


def key_of(raw: object) -> str | None:
    """Return the job key in the decoded JSON `raw`, or None if it has no valid key. Other fields are not checked."""
    key = raw.get("key") if isinstance(raw, dict) else None
    return key if is_name(key) else None


def job_to_json(job: Job) -> dict[str, object]:
    """Return the job's JSON form. The newer fields are left out at their defaults, so that old fingerprints hold."""
    return {
        "key": job.key,
        "priority": job.priority,
        "deadline_s": float(job.deadline_s),
        "not_before_s": float(job.not_before_s),
        **({} if job.start == "now" else {"start": job.start}),
        **({} if job.if_cloudy == "fail" else {"if_cloudy": job.if_cloudy}),
        **({"preview": True} if job.preview else {}),
        **({"sites": sorted(job.sites)} if job.sites else {}),
        "steps": [_step_to_json(step) for step in job.steps],
    }


def fingerprint(job: Job) -> str:
    """Return a hash that is equal for two submissions of the same job, in whatever order they list its steps.

    The order of a step's inputs does count, since an operation such as change detection depends on it. Of a job that
    was ordered for dates, those count in place of the times that were worked out from them. Previews change
    neither a job's plan nor its product, and so do not count. Nor does a `pixel_m` that the captures' sizes fix.
    """
    return _hashed(_form_to_hash(job))


def has_fingerprint(job: Job, stored: str) -> bool:
    """Return whether `job` is the one of which a record has this fingerprint.

    Records last for ever. Before data format 11 no capture had `baseline_boxes`, not even an empty list, and in format
    7 each capture of a `change` has an empty list of earlier looks.
    """
    if _hashed(form := _form_to_hash(job)) == stored:
        return True
    captures = [step for step in form["steps"] if step["op"] == CAPTURE]
    for step in captures:
        if "baseline_s" in step:
            del step["baseline_boxes"]
    if _hashed(form) == stored:
        return True
    for step in captures:
        step["earlier"] = {"looks": []} | ({"first_s": step["baseline_s"]} if "baseline_s" in step else {})
    return _hashed(form) == stored


def _form_to_hash(job: Job) -> dict[str, Any]:
    job = job.with_window(None) if job.dates_s else job
    steps = tuple(sorted(job.steps, key=lambda step: step.id))
    if not job.product_steps:
        steps = tuple(msgspec.structs.replace(it, pixel_m=None) if it.pixel_m else it for it in steps)
    form: dict[str, Any] = job_to_json(msgspec.structs.replace(job, steps=steps, preview=False))
    for step in form["steps"]:
        if "baseline_s" in step:
            step.setdefault("baseline_boxes", [])
    if job.dates_s:
        form |= {"not_before_s": None, "deadline_s": None, "dates_s": list(map(float, job.dates_s))}
    return form


def _hashed(form: Mapping[str, object]) -> str:
    return hashlib.sha256(msgspec.json.encode(form)).hexdigest()[:32]


def limited_mb(size_mb: float) -> float:
    """Return an output's size, kept finite and above zero however many steps have shrunk or grown the data."""
    return min(max(size_mb, _MIN_SIZE_MB), MAX_SIZE_MB)


def output_sizes_mb(
    job: Job,
    fleet: Fleet,
    factor: Callable[[str, str], float] | None = None,
    known_mb: Mapping[str, float] | None = None,
) -> dict[str, float]:
    """Return the modelled size of every step's output. The downlink has none.

    `factor` takes a job's key and a step, and says how many times its figure that processing step really yields.
    `known_mb` has the sizes that need no model.
    """
    sizes_mb: dict[str, float] = {}
    for step in job.steps:
        if step.op != DOWNLINK:
            size_mb = (
                _input_mb(step, sizes_mb) * fleet.ops[step.op].output_ratio if step.inputs else step.size_mb
            )
            if factor and step.inputs:
                size_mb *= factor(job.key, step.id)
            sizes_mb[step.id] = limited_mb(known_mb.get(step.id, size_mb) if known_mb else size_mb)
    return sizes_mb


def peak_data_mb(job: Job, fleet: Fleet) -> float:
    """Return the most data that the job has at any one stage, counting one copy of each output.

    The captures are the first stage, and every other step is one stage after its latest input. An output counts from
    its own stage until that of its last reader. So the peak is the size of the captures unless the job's data grows,
    as it does where several steps read one output, or where an operation yields more than it reads.
    """
    stages: dict[str, int] = {}
    for step in job.steps:
        stages[step.id] = max((stages[source] + 1 for source in step.inputs), default=0)
    growth_mb = [0.0] * len(job.steps)
    for step_id, size_mb in output_sizes_mb(job, fleet).items():
        growth_mb[stages[step_id]] += size_mb
        growth_mb[max(stages[reader] for reader in job.readers[step_id])] -= size_mb
    return max(accumulate(growth_mb))


def duration_s(step: Step, sizes_mb: Mapping[str, float], fleet: Fleet) -> float:
    """Return how long the step occupies a camera or a processor. A product and the downlink use neither."""
    if step.op == CAPTURE:
        return fleet.satellite.capture_s
    if step.op in (PRODUCT, DOWNLINK):
        return 0.0
    return _input_mb(step, sizes_mb) / fleet.ops[step.op].mb_per_s


def _input_mb(step: Step, sizes_mb: Mapping[str, float]) -> float:
    return sum(sizes_mb[source] for source in step.inputs)


def _parse_step(raw: object, place: str, fleet: Fleet | None) -> Step:
    step = convert(raw, _StepJson, place)
    place = f"step {step.id!r}"
    if fleet is not None and step.op not in (ops := (CAPTURE, PRODUCT, *fleet.ops, DOWNLINK)):
        raise InputError(f"{place}: `op` {shown(step.op)} is unknown; {suggestion(step.op, ops)}")
    kinds: dict[str, type[Table]] = {CAPTURE: _CaptureJson, PRODUCT: _ProductJson}
    kind = kinds.get(step.op, _OperationJson)
    fields = msgspec.structs.asdict(convert(raw, kind, place))
    if window := fields.get("window"):
        fields["window"] = _parse_window(window, place)
    if "parameters" in fields:
        fields["parameters"] = given = parameters_of(fields["parameters"], place)
        if given and (fleet is not None or step.op == MOSAIC):  # A mosaic has none in any fleet.
            known = fleet.ops[step.op].parameters if fleet and step.op in fleet.ops else {}
            arguments_of(step.op, known, given, place)
    if missing := fields.pop("missing", None):
        if step.op != MOSAIC or fields["parameters"]:
            raise InputError(f"{place}: only a mosaic without `parameters` takes `missing`; remove that")
        fields["parameters"] = as_parameters(missing)
    return Step(**fields)


def _parse_window(raw: tuple[str, str], place: str) -> tuple[datetime, datetime]:
    try:
        opens, closes = (msgspec.convert(time, ZonedTime).astimezone(UTC) for time in raw)
    except (ValueError, OverflowError):
        raise InputError(f"{place}: `window` must be {_WINDOW}, not {shown(list(raw))}") from None
    if opens >= closes:
        raise InputError(f"{place}: `window` must end after it begins; give the earlier time first")
    return opens, closes


def _check_sites(job: Job, fleet: Fleet) -> None:
    if job.sites and fleet.ground is None:
        raise InputError(
            "job: only a fleet with `[ground]` plans a product's way to its `sites`; remove that"
        )
    for name in job.sites:
        if name not in fleet.sites:
            raise InputError(
                f"job: `sites` names {shown(name)}, which is no control site; {suggestion(name, fleet.sites)}"
            )


def _check_product_step(job: Job, step: Step, fleet: Fleet) -> None:
    if fleet.ground is None:
        raise InputError(
            f"step {step.id!r}: the steps that read a product run at stations, and this fleet has no `[ground]`; "
            "capture the place again, or have an operator add processors on the ground"
        )
    if step.job == job.key:
        raise InputError(f"step {step.id!r}: `job` is this job's own key; name the job that makes the input")


def _check_missing(job: Job) -> None:
    for step in (it for it in job.steps if missing_in(it.op, it.parameters)):
        is_join = all(job.step[it].op == PRODUCT and not job.step[it].outline for it in step.inputs)
        if not is_join or step.pixel_m or step.id != job.product:
            raise InputError(
                f"step {step.id!r}: `missing` is only for a last step that joins whole products, without "
                "`pixel_m`; remove it"
            )


def _check_readers_of_products(job: Job, fleet: Fleet) -> None:
    """Only a product with an `outline` is known to say how it was made, and only a picture can be cut to one."""
    whole, outlined = set[str](), set[str]()
    for step in job.product_steps:
        (outlined if step.outline else whole).add(step.id)
    for step in job.steps:
        for behind in (it for it in (whole, outlined) if not it.isdisjoint(step.inputs)):
            behind.add(step.id)
        if step.op == "change" and step.id in whole:
            raise InputError(
                f"step {step.id!r}: change cannot read another job's product, since it must make its baseline by "
                "the same steps as the picture; put the change in the job that captures the place"
            )
        if step.id in outlined and step.op in fleet.ops and fleet.ops[step.op].yields == "detections":
            raise InputError(
                f"step {step.id!r}: detections cannot be cut to a product's `outline`; remove that"
            )
    if (last := job.step[job.product]).op == PRODUCT and last.outline:
        raise InputError(f"step {last.id!r}: a downlink cuts nothing to an `outline`; put a mosaic before it")


def rectified_tile(job: Job) -> Step | None:
    """Return the capture of a job that only captures, masks and rectifies one whole tile."""
    is_one = tuple(step.op for step in job.steps) == (CAPTURE, CLOUD_MASK, ORTHORECTIFY, DOWNLINK)
    is_chain = all(len(step.inputs) == 1 for step in job.steps[1:])
    return job.steps[0] if is_one and is_chain and not job.steps[0].outline else None


def _check_cloud_limit(job: Job, capture: Step, fleet: Fleet) -> None:
    """Raise `InputError` unless the mask can judge `capture` before any other step uses it."""
    place, readers = f"step {capture.id!r}", [job.step[name] for name in job.readers[capture.id]]
    if [(step.op, step.inputs) for step in readers] != [(CLOUD_MASK, (capture.id,))]:
        raise InputError(
            f"{place}: `max_cloud_percent` needs one {CLOUD_MASK} step that reads only this capture, and no other step "
            "may read the capture; add that step, and let the others read its output"
        )
    sun_deg = capture.min_sun_elevation_deg
    if fleet.weather and fleet.weather.dark and (sun_deg is None or sun_deg < FULL_LIGHT_DEG):
        raise InputError(
            f"{place}: the mask finds no cloud in the dark; with `max_cloud_percent`, give a "
            f"`min_sun_elevation_deg` of {FULL_LIGHT_DEG} or more"
        )


def _in_order(steps: Mapping[str, Step]) -> tuple[Step, ...]:
    """Return the steps with each one after its inputs, or raise `InputError` if they do not form a valid graph.

    The order is depth first from the downlink, so it does not depend on how the steps were listed.
    """
    downlinks = [step for step in steps.values() if step.op == DOWNLINK]
    if len(downlinks) != 1:
        raise InputError(f"job: `steps` has {len(downlinks)} downlinks; end it with exactly one")
    ordered: dict[str, Step] = {}
    path = {downlinks[0].id: iter(downlinks[0].inputs)}
    while path:
        reader = next(reversed(path))
        source = next(path[reader], None)
        if source is None:
            path.popitem()
            ordered[reader] = steps[reader]
        elif source not in steps:
            hint = suggestion(source, steps)
            raise InputError(f"step {reader!r}: `inputs` names {shown(source)}, which is no step; {hint}")
        elif source in path:
            raise InputError(f"step {reader!r}: `inputs` names {source!r}, which makes a cycle; break it")
        elif source not in ordered:
            path[source] = iter(steps[source].inputs)
    for step_id in steps:
        if step_id not in ordered:
            raise InputError(
                f"step {step_id!r}: does not lead to the downlink; "
                "add it to the `inputs` of a step that does, or remove it"
            )
    return tuple(ordered.values())


def _check_inputs(job: Job, fleet: Fleet) -> None:
    """Raise `InputError` if a built-in operation would get an input that it cannot read, or nothing to compare with."""
    yields = kinds_of(job, fleet)
    for step in job.steps:
        if step.op in BUILT_IN_OPS:
            kinds = {str(yields[source]) for source in step.inputs}
            if kinds != {"raster"} and (step.op, kinds) != ("mosaic", {"detections"}):
                raise InputError(
                    f"step {step.id!r}: {step.op} cannot read {' and '.join(sorted(kinds))}; built-in operations "
                    "take rasters, and mosaic also joins detections, so move this step before the plug-in"
                )
        if step.op == "change" and len(fleet.scenes) == 1:
            raise InputError(
                f"step {step.id!r}: the fleet's `imagery` is one scene, so change has nothing to compare it with; "
                "name a folder of dated scenes in the fleet file"
            )


def _step_to_json(step: Step) -> dict[str, object]:
    rings = [[[lon + 0.0, lat + 0.0] for lon, lat in ring] for ring in step.outline]
    if step.op == PRODUCT:
        return {"id": step.id, "op": step.op, "job": step.job, **({"outline": rings} if rings else {})}
    if step.op != CAPTURE:
        parameters: dict[str, object] = {"parameters": dict(step.parameters)} if step.parameters else {}
        if missing := missing_in(step.op, step.parameters):
            parameters = {"missing": [[[lon + 0.0, lat + 0.0] for lon, lat in ring] for ring in missing]}
        pixel = {"pixel_m": float(step.pixel_m)} if step.pixel_m else {}
        return {"id": step.id, "op": step.op, "inputs": list(step.inputs), **parameters, **pixel}
    names = (
        "lat",
        "lon",
        "size_mb",
        "min_sun_elevation_deg",
        "max_off_nadir_deg",
        "max_cloud_percent",
        "baseline_s",
    )
    numbers = {name: float(value) for name in names if (value := getattr(step, name)) is not None}
    window = {"window": [time.isoformat() for time in step.window]} if step.window else {}
    optional = {"outline": rings, "before_baseline": step.before_baseline, "satellite": step.satellite}
    optional["baseline_boxes"] = [[number + 0.0 for number in box] for box in step.baseline_boxes]
    given = {name: value for name, value in optional.items() if value}
    return {"id": step.id, "op": step.op, **numbers, **window, **given}


def planned_type(job: Job, fleet: Fleet) -> str | None:
    """Return the media type that a job's product has, or None if that is no longer known."""
    if (kind := kinds_of(job, fleet)[job.product]) is None:
        return None
    return GEOJSON if kind == "detections" else GEOTIFF


def product_type(product: bytes) -> str:
    """Return the media type of a product, from its first byte."""
    return GEOJSON if product.startswith(b"{") else GEOTIFF


def product_file(key: str, media_type: str = GEOTIFF) -> str:
    """Return the file name for the product of job `key`. The key is escaped, so it cannot name another folder."""
    name = quote(key, safe="")
    if len(name) > 200:
        name = f"{name[:160]}-{hashlib.sha256(key.encode()).hexdigest()[:16]}"
    return name + (".geojson" if media_type == GEOJSON else ".tif")
