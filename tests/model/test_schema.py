"""What is sent or stored changes only in ways that the release before can bear."""

import json
from collections.abc import Mapping
from datetime import UTC, datetime
from enum import Enum
from types import UnionType
from typing import Annotated, Any, Literal, Union, get_args, get_origin, get_type_hints

import msgspec
import pytest
from msgspec import Raw, Struct

from overfly.model import codec
from overfly.model.codec import Extensible
from tests.model.later import additions, later
from tests.model.schema import PINNED, all_types, harms, name_of, schema_of, structs_in

EXAMPLES = {
    Any: "a",
    str: "a",
    bytes: b"a",
    int: 1,
    float: 1.0,
    bool: True,
    Raw: Raw(b"\x01"),
    datetime: datetime(2027, 1, 1, tzinfo=UTC),
}


def test_no_type_has_changed_so_as_to_harm_the_last_release() -> None:
    assert list(harms(json.loads(PINNED.read_text()), schema_of(all_types()))) == []


def test_every_type_within_one_that_is_sent_or_stored_keeps_unknown_fields_too() -> None:
    fields = (field for kind in all_types() for field in msgspec.structs.fields(kind))
    inner = {kind for field in fields for kind in structs_in(field.type)}
    assert sorted(name_of(kind) for kind in inner if not issubclass(kind, Extensible)) == []


def example(kind: Any, within: tuple[type, ...] = ()) -> Any:
    """Return a value of type `kind` in which every container has an item, and no optional part is left out."""
    origin, inner = get_origin(kind), get_args(kind)
    if origin is Annotated:
        return example(inner[0], within)
    if origin is Literal:
        return inner[0]
    if origin in (Union, UnionType):
        return example(next((one for one in inner if any(structs_in(one))), inner[0]), within)
    if origin is tuple and inner[-1] is not Ellipsis:
        return tuple(example(one, within) for one in inner)
    if origin is not None and issubclass(origin, Mapping):
        return {example(inner[0], within): example(inner[1], within)}
    if origin is not None:
        return type(msgspec.convert([], origin))([] if inner[0] in within else [example(inner[0], within)])
    if issubclass(kind, Struct):
        return kind(**{f.name: example(f.type, (*within, kind)) for f in msgspec.structs.fields(kind)})
    if issubclass(kind, tuple):
        return kind(*map(example, get_type_hints(kind).values()))
    return next(iter(kind)) if issubclass(kind, Enum) else EXAMPLES[kind]


def test_every_type_keeps_a_field_that_is_added_to_it_or_to_any_of_its_parts() -> None:
    for kind in all_types():
        written = later(example(kind))
        read = codec.decode(codec.encode(written), kind)
        assert codec.encode_bare(later(read)) == codec.encode_bare(written), kind
        assert additions(read) == additions(written) > 0, kind


FIELDS: list[Any] = [("job", str), ("state", Literal["on", "off"], "on")]


def harms_of(fields: list[Any], **form: Any) -> list[str]:
    def schema(fields: list[Any], **form: Any) -> Any:
        return schema_of([msgspec.defstruct("Note", fields, module="notes", **{"array_like": True} | form)])

    return list(harms(schema(FIELDS), schema(fields, **form)))


def test_a_last_field_with_a_default_does_no_harm() -> None:
    assert harms_of([*FIELDS, ("count", int, 0)]) == []


@pytest.mark.parametrize(
    ("fields", "form"),
    [
        (FIELDS[:1], {}),
        ([FIELDS[0], ("count", int, 0), FIELDS[1]], {}),
        ([*FIELDS, ("count", int)], {"kw_only": True}),
        ([("job", int), FIELDS[1]], {}),
        ([FIELDS[0], ("state", Literal["on", "off", "idle"], "on")], {}),
        ([FIELDS[0], ("state", Literal["on", "off"], "off")], {}),
        (FIELDS, {"array_like": False}),
        (FIELDS, {"tag": 1}),
    ],
)
def test_any_other_change_is_caught(fields: list[Any], form: dict[str, Any]) -> None:
    assert harms_of(fields, **form)
