"""Prints a part of the manual's reference, which is made from the code's own help texts, types and docstrings.

MkDocs loads this file as a hook, and so adds all the parts to the site.
"""

import argparse
import asyncio
import inspect
import json
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import Any
from unittest.mock import MagicMock

import griffe
import httpx
import msgspec
from mkdocs.config.defaults import MkDocsConfig
from mkdocs.structure.files import File, Files
from msgspec import inspect as types
from prometheus_client.parser import text_string_to_metric_families
from starlette.types import ASGIApp

from overfly.api import desk
from overfly.api.app import make_api
from overfly.api.description import MEANINGS
from overfly.api.monitoring import latency
from overfly.api.monitoring.metrics import Metrics
from overfly.api.operations.backups import backup_routes
from overfly.api.operations.routes import operator_routes
from overfly.api.products.previews import preview_routes
from overfly.audit.events import Disturbance, Fault
from overfly.contacts.plan import ContactPlan
from overfly.desk.app import make_app
from overfly.model.events.failures import Failure
from overfly.model.events.index import EVENTS, FAILURES
from overfly.model.fleets import fleet_file
from overfly.model.jobs import job_format
from overfly.model.operations.latency import Latency, LatencyReport, Split
from overfly.model.policy import Policy
from overfly.studies.study import Study

ROOT = Path(__file__).parent.parent
_PLAIN_TYPES = {
    types.BoolType: "true or false",
    types.DateTimeType: "time",
    types.DateType: "date",
    types.DictType: "table",
    types.FloatType: "number",
    types.IntType: "integer",
    types.ListType: "list",
    types.StrType: "text",
    types.StructType: "table",
    types.TupleType: "list",
    types.VarTupleType: "list",
}
_BOUNDS = {"gt": "over", "ge": "from", "le": "up to"}
_UNBOUNDED = 1e6
"""A bound of this size or more only keeps absurd values out, and is not shown."""


def commands() -> Iterator[str]:
    typer = [sys.executable, "-m", "typer", "overfly.cli.app", "utils", "docs", "--name=overfly"]
    yield subprocess.check_output([*typer, "--title=Commands"], text=True)


def http_api() -> Iterator[str]:
    site = _unstarted_site()
    routes = operator_routes(site, ContactPlan(site.fleet), site.metrics)
    api = make_api(
        site.service, site.tokens, backup_routes(site, site.tokens), preview_routes(site.previews), *routes
    )
    yield "# HTTP API"
    yield (
        "Each control site has the parameters and schemas of these calls at `/docs` and `/docs/orders`. It describes "
        "the STAC API at `/docs/stac`, and the Sensor Tasking API at `/docs/stapi`."
    )
    yield _table(("Answer", "Meaning"), MEANINGS.items())
    for title, app, path in (
        ("Jobs and operations", api, "/openapi.json"),
        ("Orders and webhooks", make_app(site), f"{desk.DOCS}/openapi.json"),
    ):
        yield f"## {title}"
        yield _table(
            ("Call", "What it does", "Answers"),
            (
                (f"`{method.upper()} {route}`", call.get("description", ""), " ".join(call["responses"]))
                for route, calls in asyncio.run(_get(app, path))["paths"].items()
                for method, call in calls.items()
            ),
        )


def fleet() -> Iterator[str]:
    yield "# Fleet file"
    yield from _keys(fleet_file._FleetFile, skipping=Policy)


def policy() -> Iterator[str]:
    yield "# Policy"
    for field in msgspec.structs.fields(Policy):
        yield from _keys(field.type, f"policy.{field.name}")


def job() -> Iterator[str]:
    yield "# Job file"
    yield from _keys(job_format._JobJson)
    yield "## Captures"
    yield from _keys(job_format._CaptureJson)
    yield "## Products of other jobs"
    yield from _keys(job_format._ProductJson)
    yield "## Other steps"
    yield from _keys(job_format._OperationJson)


def study() -> Iterator[str]:
    yield "# Study file"
    yield from _keys(Study)


def metrics() -> Iterator[str]:
    nothing = Split(0, 0, {})
    report = MagicMock(LatencyReport, overall=Latency(nothing, nothing), customers={})
    yield "# Metrics"
    for path, families in (
        ("/metrics", text_string_to_metric_families(Metrics(_unstarted_site(), ROOT).text().decode())),
        ("/metrics/latency", latency._Gauges(report).collect()),
    ):
        yield f"## `{path}`"
        yield _table(
            ("Metric", "Type", "Meaning"),
            (
                (f"`{one.name}{'_total' if one.type == 'counter' else ''}`", one.type, one.documentation)
                for one in families
                if one.name.startswith("overfly_") and not one.name.endswith("_created")
            ),
        )


def events() -> Iterator[str]:
    yield "# Events"
    yield (
        "Each line in a record's `events/` has its mission time `t`, its `node` and its `event`. "
        "Those that have a level are in the operator's log too."
    )
    for name, kind in sorted(EVENTS.items()):
        yield from _event(f"## `{name}`", kind, kind.level)
    for name, injected in (("fault", Fault), ("disturbance", Disturbance)):
        yield from _event(f"## `{name}`", injected, None)
    yield from _event("## `failure`", Failure, None)
    yield "Its `kind` is one of the following."
    for name, failure in sorted(FAILURES.items()):
        yield from _event(f"### `{name}`", failure, failure.level, without=("about", "jobs"))


def _event(title: str, kind: type, level: str | None, without: tuple[str, ...] = ()) -> Iterator[str]:
    yield title
    yield inspect.cleandoc(kind.__doc__ or "") + (f" Its level is `{level}`." if level else "")
    if fields := [field for field in _fields(kind) if field.name not in ("t", "node", *without)]:
        yield _table(
            ("Field", "Type", "Meaning"),
            ((f"`{one.encode_name}`", _type_words(one.type), _meaning(kind, one.name)) for one in fields),
        )


PARTS: dict[str, Callable[[], Iterator[str]]] = {
    "commands": commands,
    "http-api": http_api,
    "fleet-file": fleet,
    "policy": policy,
    "job-file": job,
    "study-file": study,
    "metrics": metrics,
    "events": events,
}


def page(part: str) -> str:
    return "\n\n".join(filter(None, PARTS[part]()))


def on_files(files: Files, config: MkDocsConfig) -> None:
    for part in PARTS:
        files.append(File.generated(config, f"reference/{part}.md", content=page(part)))


async def _get(app: ASGIApp, path: str) -> Any:
    async with httpx.AsyncClient(transport=httpx.ASGITransport(app), base_url="http://site") as client:
        return (await client.get(path)).json()


def _unstarted_site() -> Any:
    """Return enough of a control site to declare its routes and metrics, of which only the descriptions are read."""
    site = MagicMock()
    site.fleet = site.service.fleet = fleet_file.load_fleet(ROOT / "examples/small.toml")
    site.tokens.derived_key.return_value = bytes(32)
    return site


def _keys(kind: type, path: str = "", skipping: type | None = None) -> Iterator[str]:
    """Describe the keys of the table `kind`, and then each table within it."""
    if path:
        yield f"## `{path}`"
        yield inspect.cleandoc(kind.__doc__ or "")
    yield _table(
        ("Key", "Type", "Default", "Meaning"),
        (
            (f"`{one.encode_name}`", _type_words(one.type), _default_words(one), _meaning(kind, one.name))
            for one in _fields(kind)
        ),
    )
    for field in _fields(kind):
        if (inner := _table_in(field.type)) and inner is not skipping:
            yield from _keys(inner, f"{path}.{field.encode_name}".lstrip("."))


@cache
def _fields(kind: type) -> tuple[types.Field, ...]:
    described = types.type_info(kind)
    assert isinstance(described, types.StructType)
    return described.fields


def _table_in(kind: types.Type) -> type | None:
    """Return the table that a value of this type is, or holds."""
    match kind:
        case types.StructType():
            return kind.cls
        case types.UnionType():
            return _table_in(kind.types[0])
        case types.VarTupleType(item_type=inner) | types.DictType(value_type=inner):
            return _table_in(inner)
    return None


def _type_words(kind: types.Type) -> str:
    match kind:
        case types.Metadata():
            return _type_words(kind.type)
        case types.UnionType():
            return " or ".join(_type_words(one) for one in kind.types if not isinstance(one, types.NoneType))
        case types.LiteralType():
            return " or ".join(f"`{json.dumps(value)}`" for value in kind.values)
    bounds = ((word, getattr(kind, name, None)) for name, word in _BOUNDS.items())
    shown = (f"{word} {bound:g}" for word, bound in bounds if bound is not None and abs(bound) < _UNBOUNDED)
    return " ".join([_PLAIN_TYPES.get(type(kind), ""), *shown])


def _default_words(field: types.Field) -> str:
    if field.required:
        return "required"
    if _table_in(field.type) or field.default in (msgspec.NODEFAULT, None, (), ""):
        return ""
    return f"`{json.dumps(field.default)}`"


def _meaning(kind: type, field: str) -> str:
    """Return the field's docstring, or else point to the neighbouring field whose docstring covers it."""
    members = _source()[f"{kind.__module__.removeprefix('overfly.')}.{kind.__name__}"]
    said = {one.name: words.value for one in _fields(kind) if (words := members[one.name].docstring)}
    pointers = (f"See `{other}`." for other, words in said.items() if f"`{field}`" in words)
    return said.get(field) or next(pointers, "")


@cache
def _source() -> griffe.Object | griffe.Alias:
    return griffe.load("overfly", search_paths=[ROOT / "src"])


def _table(head: tuple[str, ...], rows: Iterable[tuple[object, ...]]) -> str:
    return "\n".join(
        "| " + " | ".join(" ".join(str(cell).split()) for cell in row) + " |"
        for row in (head, ("---",) * len(head), *rows)
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=PARTS)
    print(page(parser.parse_args().part))
