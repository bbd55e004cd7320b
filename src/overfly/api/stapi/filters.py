"""Converts between a CQL2 filter and the limits of a capture.

A capture has a most for its cloud and its angle, and a least for the Sun. A filter may bound the other side too, as
`between` does, but only by a value that rules nothing out.
"""

import json
from collections.abc import Iterator
from typing import Any, NamedTuple

from fastapi import HTTPException
from pydantic import Field
from stapi_pydantic import Queryables

from overfly.model.jobs.job import Step
from overfly.model.jobs.job_format import DAYLIGHT_DEG

_STRICTER = 1e-6
"""`<` is taken as `<=` of a value that is so much less."""
_MIRRORED = {"<": ">", "<=": ">=", ">": "<", ">=": "<="}
_MOST_PARTS = 32


class _Limit(NamedTuple):
    """A property that a filter may limit: the comparison that it takes, its range, and the capture's field for it."""

    op: str
    least: float
    most: float
    field: str


_LIMITS = {
    "view:sun_elevation": _Limit(">=", -90, 90, "min_sun_elevation_deg"),
    "view:off_nadir": _Limit("<=", 0.1, 90, "max_off_nadir_deg"),
    "eo:cloud_cover": _Limit("<=", 0, 100, "max_cloud_percent"),
}


def _queryable(name: str, default: float) -> Any:
    limit = _LIMITS[name]
    description = f"At every capture. It is limited by `{limit.op}` or `{limit.op[0]}`."
    return Field(alias=name, default=default, ge=limit.least, le=limit.most, description=description)


class Constraints(Queryables):
    sun_elevation: float = _queryable("view:sun_elevation", DAYLIGHT_DEG)
    off_nadir: float = _queryable("view:off_nadir", 90)
    cloud_cover: float = _queryable("eo:cloud_cover", 100)


def limits_in(cql2: object) -> dict[str, Any]:
    """Return the fields of `Terms` that a filter sets. Of two limits on one property, the stricter holds."""
    limits: dict[str, float] = {}
    for name, op, value in _comparisons(cql2):
        limit = _LIMITS[name]
        is_most = limit.op == "<="
        if op[0] != limit.op[0]:
            spare = min(limit.least, 0) - value if is_most else value - limit.most
            if spare < (_STRICTER if len(op) == 1 else 0):
                raise _not_taken()
            continue
        if op != limit.op:
            value = round(value - _STRICTER if is_most else value + _STRICTER, 9)
        if not limit.least <= value <= limit.most:
            raise _not_taken()
        limits[limit.field] = (min if is_most else max)(value, limits.get(limit.field, value))
    return limits


def _comparisons(cql2: object) -> Iterator[tuple[str, str, float]]:
    """Yield the property, the operator and the number of each comparison that must hold."""
    parts = [] if cql2 in (None, {}) else [cql2]
    for part in parts:
        if len(parts) > _MOST_PARTS:
            raise HTTPException(422, f"a `filter` may have {_MOST_PARTS} parts at most")
        match part:
            case {"op": "and", "args": list(more)}:
                parts += more
            case {"op": "between", "args": [subject, least, most] | [subject, [least, most]]}:
                parts += [{"op": ">=", "args": [subject, least]}, {"op": "<=", "args": [subject, most]}]
            case {"op": str(op), "args": [int() | float() as value, dict(subject)]} if op in _MIRRORED:
                parts.append({"op": _MIRRORED[op], "args": [subject, value]})
            case {"op": str(op), "args": [{"property": str(name)}, int() | float() as value]} if (
                op in _MIRRORED and name in _LIMITS and not isinstance(value, bool) and abs(value) < 1e6
            ):
                yield name, op, value
            case _:
                raise _not_taken()


def _not_taken() -> HTTPException:
    known = ", ".join(f"{name} {it.op} {it.least:g} to {it.most:g}" for name, it in _LIMITS.items())
    example = json.dumps(_comparison("eo:cloud_cover", 20))
    return HTTPException(
        422, f"a `filter` is a comparison such as {example}, or an `and` of them, out of: {known}"
    )


def _comparison(name: str, value: float) -> dict[str, object]:
    return {"op": _LIMITS[name].op, "args": [{"property": name}, value]}


def filter_of(capture: Step) -> dict[str, object] | None:
    """Return the CQL2 filter that says on what terms `capture` was ordered, or None if it has none."""
    values = ((name, getattr(capture, limit.field)) for name, limit in _LIMITS.items())
    comparisons = [_comparison(name, value) for name, value in values if value is not None]
    return {"op": "and", "args": comparisons} if len(comparisons) > 1 else next(iter(comparisons), None)
