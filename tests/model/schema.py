"""Describes every type that is sent or stored, and says which changes would harm the release before.

`python -m tests.model.schema` pins the present types in `schema.json`. Do that when a release is made.
"""

import enum
import importlib
import json
import pkgutil
from collections.abc import Iterator
from pathlib import Path
from types import UnionType
from typing import Annotated, Any, Literal, Union, get_args, get_origin, get_type_hints

import msgspec
from msgspec import Struct

import overfly
from overfly.model.codec import Extensible, Message

PINNED = Path(__file__).with_name("schema.json")
WITHIN_ONE_NODE = (
    "api.stapi",
    "desk.worker",
    "orders.limited_worker",
    "runtime.node.desk_process",
    "runtime.supervision",
    "runtime.node.records_proxy",
    "runtime.node.step_processes",
)
"""The modules whose messages pass only between the processes of one node, which run the same release."""

Schema = dict[str, dict[str, Any]]


def _subclasses(base: type) -> Iterator[type[Struct]]:
    for kind in base.__subclasses__():
        yield kind
        yield from _subclasses(kind)


def all_types() -> list[type[Struct]]:
    for module in pkgutil.walk_packages(overfly.__path__, "overfly."):
        if not module.name.endswith("__main__"):
            importlib.import_module(module.name)
    own = {kind for kind in _subclasses(Extensible) if kind.__module__.startswith("overfly.")}
    named = (kind for kind in own if not hasattr(kind, "_known_type"))
    return sorted((kind for kind in named if not name_of(kind).startswith(WITHIN_ONE_NODE)), key=name_of)


def name_of(kind: type) -> str:
    return f"{kind.__module__}.{kind.__name__}".removeprefix("overfly.")


def structs_in(kind: Any) -> Iterator[type[Struct]]:
    if isinstance(kind, type) and issubclass(kind, Struct):
        yield kind
    for inner in get_args(kind):
        yield from structs_in(inner)


def _described(kind: Any) -> str:
    origin, inner = get_origin(kind), get_args(kind)
    if origin is Annotated:
        return f"{_described(inner[0])} within {inner[1:]}"
    if origin is Literal:
        return f"one of {sorted(inner, key=str)}"
    if origin in (Union, UnionType):
        return " | ".join(sorted(map(_described, inner)))
    if origin is not None:
        return f"{origin.__name__}[{', '.join(map(_described, inner))}]"
    if hasattr(kind, "_fields"):
        return f"({', '.join(map(_described, get_type_hints(kind).values()))})"
    if isinstance(kind, enum.EnumType):
        return f"one of {sorted(member.value for member in kind)}"
    return "..." if kind is Ellipsis else kind.__name__


def _field(owner: type, field: msgspec.structs.FieldInfo) -> str:
    # A message that carries one of an unknown kind is skipped as a whole. A record that did could not be read.
    kinds = (owner, *get_args(field.type)) if get_origin(field.type) in (Union, UnionType) else (object,)
    if all(isinstance(kind, type) and issubclass(kind, Message) for kind in kinds):
        return "any message"
    if field.required:
        return _described(field.type)
    default = field.default_factory() if field.default is msgspec.NODEFAULT else field.default
    return f"{_described(field.type)} = {type(default).__name__ if isinstance(default, Struct) else repr(default)}"


def schema_of(kinds: list[type[Struct]]) -> Schema:
    return {
        name_of(kind): {
            "form": ["array" if kind.__struct_config__.array_like else "map", kind.__struct_config__.tag],
            "fields": {field.encode_name: _field(kind, field) for field in msgspec.structs.fields(kind)},
        }
        for kind in kinds
    }


def harms(before: Schema, now: Schema) -> Iterator[str]:
    """Yield each change from `before` that a node of that release could not bear, or whose data this one cannot."""
    for name, old in before.items():
        if (new := now.get(name)) is None:
            yield f"{name} is gone. If it has only moved, rename its entry in {PINNED.name}"
            continue
        if new["form"] != old["form"]:
            yield f"{name} was written as {old['form']}"
        for field, kind in old["fields"].items():
            if new["fields"].get(field) != kind:
                yield f"{name}.{field} was `{kind}`; add another field instead"
        if old["form"][0] == "array" and list(new["fields"])[: len(old["fields"])] != list(old["fields"]):
            yield f"{name} has fields that changed their places; a new one goes last"
        for field in new["fields"].keys() - old["fields"].keys():
            if " = " not in new["fields"][field]:
                yield f"{name}.{field} is new, and needs a default"


if __name__ == "__main__":
    PINNED.write_text(json.dumps(schema_of(all_types()), indent=1) + "\n")
