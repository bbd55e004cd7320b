"""A job's JSON form, and the sizes and times that follow from it.

Only a job's form is judged here. Whether the fleet can do it is for the planner to say, so the limits
are far beyond what any fleet could serve: they only keep absurd input away from it.
"""

import hashlib
from collections.abc import Mapping
from urllib.parse import quote

import msgspec

from overfly.model.errors import InputError
from overfly.model.fields import Fields, is_name, shown, suggestion
from overfly.model.fleet import Fleet
from overfly.model.job import CAPTURE, DOWNLINK, Job, Step

MAX_STEPS = 500
MAX_SIZE_MB = 1e12
_MIN_SIZE_MB = 1e-12
MAX_DEADLINE_S = 366 * 86_400
MAX_NOT_BEFORE_S = 30 * 86_400
DEFAULT_DEADLINE_S = 10_800.0


def parse_job(raw: object, fleet: Fleet) -> Job:
    """Turn decoded JSON, whatever it holds, into a valid job or an InputError."""
    fields = Fields(raw, "job")
    fields.allow(("key", "steps", "priority", "deadline_s", "not_before_s"))
    key = fields.name("key")
    urgent = fields.choice("priority", ("routine", "urgent"), "routine") == "urgent"
    steps: dict[str, Step] = {}
    for position, raw_step in enumerate(fields.items("steps", "steps", MAX_STEPS)):
        step = _parse_step(Fields(raw_step, f"steps[{position}]"), fleet)
        if steps.setdefault(step.id, step) is not step:
            raise InputError(f"steps[{position}]: `id` {step.id!r} is repeated; give each step its own")
    return Job(
        key=key,
        steps=_in_order(steps),
        priority="urgent" if urgent else "routine",
        deadline_s=fields.positive("deadline_s", MAX_DEADLINE_S, DEFAULT_DEADLINE_S),
        not_before_s=fields.number("not_before_s", 0, MAX_NOT_BEFORE_S, 0.0),
    )


def key_of(raw: object) -> str | None:
    """The key that a submission goes by, if it has a usable one. The rest of it may be invalid."""
    key = raw.get("key") if isinstance(raw, dict) else None
    return key if is_name(key) else None


def job_to_json(job: Job) -> dict[str, object]:
    return {
        "key": job.key,
        "priority": job.priority,
        "deadline_s": float(job.deadline_s),
        "not_before_s": float(job.not_before_s),
        "steps": [_step_to_json(step) for step in job.steps],
    }


def fingerprint(job: Job) -> str:
    """Equal for two submissions of the same job, in whatever order they list its steps.

    The order of a step's inputs does count: a change from A to B is not a change from B to A.
    """
    steps = tuple(sorted(job.steps, key=lambda step: step.id))
    body = msgspec.json.encode(job_to_json(msgspec.structs.replace(job, steps=steps)))
    return hashlib.sha256(body).hexdigest()[:32]


def output_sizes_mb(job: Job, fleet: Fleet) -> dict[str, float]:
    """Return the modelled size of every step's output. The downlink has none.

    Each is finite and above zero, however long the chain of steps that shrinks or grows it.
    """
    sizes_mb: dict[str, float] = {}
    for step in job.steps:
        if step.op != DOWNLINK:
            is_capture = step.op == CAPTURE
            size_mb = (
                step.size_mb if is_capture else _input_mb(step, sizes_mb) * fleet.ops[step.op].output_ratio
            )
            sizes_mb[step.id] = min(max(size_mb, _MIN_SIZE_MB), MAX_SIZE_MB)
    return sizes_mb


def duration_s(step: Step, sizes_mb: Mapping[str, float], fleet: Fleet) -> float:
    """How long the step keeps a camera or a processor. The downlink keeps neither."""
    if step.op == CAPTURE:
        return fleet.satellite.capture_s
    if step.op == DOWNLINK:
        return 0.0
    return _input_mb(step, sizes_mb) / fleet.ops[step.op].mb_per_s


def _input_mb(step: Step, sizes_mb: Mapping[str, float]) -> float:
    return sum(sizes_mb[source] for source in step.inputs)


def _parse_step(fields: Fields, fleet: Fleet) -> Step:
    step_id = fields.name("id")
    fields.place = f"step {step_id!r}"
    op = fields.choice("op", (CAPTURE, *fleet.ops, DOWNLINK))
    if op == CAPTURE:
        return _parse_capture(step_id, fields)
    fields.allow(("id", "op", "inputs"))
    inputs: dict[str, None] = {}
    for source in fields.items("inputs", "step ids", MAX_STEPS):
        if not isinstance(source, str):
            raise fields.error(f"`inputs` must hold step ids in quotes, not {shown(source)}")
        if source in inputs:
            raise fields.error(f"`inputs` repeats {shown(source)}; name it once")
        inputs[source] = None
    if op == DOWNLINK and len(inputs) != 1:
        raise fields.error("`inputs` of a downlink must name one step, the product; join the others first")
    return Step(step_id, op, tuple(inputs))


def _parse_capture(step_id: str, fields: Fields) -> Step:
    fields.allow(("id", "op", "lat", "lon", "size_mb", "min_sun_elevation_deg", "inputs"))
    if not fields.is_empty("inputs"):
        raise fields.error("a capture takes no `inputs`; remove them")
    daylight = fields.has("min_sun_elevation_deg")
    return Step(
        step_id,
        CAPTURE,
        lat=fields.number("lat", -90, 90),
        lon=fields.number("lon", -180, 180),
        size_mb=fields.positive("size_mb", MAX_SIZE_MB),
        min_sun_elevation_deg=fields.number("min_sun_elevation_deg", -90, 90) if daylight else None,
    )


def _in_order(steps: Mapping[str, Step]) -> tuple[Step, ...]:
    """Each step after its inputs, depth first from the downlink: the same however they were listed."""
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


def _step_to_json(step: Step) -> dict[str, object]:
    if step.op != CAPTURE:
        return {"id": step.id, "op": step.op, "inputs": list(step.inputs)}
    place = {"lat": float(step.lat), "lon": float(step.lon), "size_mb": float(step.size_mb)}
    if step.min_sun_elevation_deg is not None:
        place["min_sun_elevation_deg"] = float(step.min_sun_elevation_deg)
    return {"id": step.id, "op": step.op, **place}


def product_file(key: str) -> str:
    """A file name for a job's product that stays in its folder, whatever the key holds."""
    name = quote(key, safe="")
    if len(name) > 200:
        name = f"{name[:160]}-{hashlib.sha256(key.encode()).hexdigest()[:16]}"
    return f"{name}.tif"
