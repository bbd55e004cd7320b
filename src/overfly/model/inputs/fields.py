"""Checks untrusted input against a msgspec type, and says in plain words what is wrong with it.

Every input format is a `Struct` whose fields carry their limits as `msgspec.Meta`. A rule that spans several
fields goes in the type's `__post_init__`, and raises `ValueError`. msgspec alone decides what is valid. The rest
of this module finds the field that it rejected, and words an `InputError` with the place, the field and the fix.
"""

import difflib
import heapq
import reprlib
from collections.abc import Collection
from datetime import date, datetime, time
from functools import cache
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, Struct, inspect

from overfly.model.errors import InputError

MAX_NAME_CHARS = 256
LARGEST = 1e300
"""The upper bound for numbers that have no natural one. Having a bound makes msgspec reject infinity and NaN."""

Positive = Annotated[float, Meta(gt=0, le=LARGEST)]
NonNegative = Annotated[float, Meta(ge=0, le=LARGEST)]
Latitude = Annotated[float, Meta(ge=-90, le=90)]
Longitude = Annotated[float, Meta(ge=-180, le=180)]
Text = Annotated[str, Meta(min_length=1)]
ZonedTime = Annotated[datetime, Meta(tz=True)]

_TYPED_CHARS, _SHORTLIST = 32, 12
_S = TypeVar("_S", bound=Struct)
_REJECTED = (msgspec.ValidationError, UnicodeError)
_NATIVE = (datetime, date, time)
"""The types that TOML has natively. msgspec is told not to convert a string into one of them."""


class Table(Struct, frozen=True, forbid_unknown_fields=True):
    """A JSON object or TOML table that rejects unknown keys, so that a misspelt one is not silently ignored."""


def convert(raw: object, kind: type[_S], place: str) -> _S:
    """Return decoded JSON or TOML as a `kind`, or raise an `InputError` that starts with `place`.

    In the outermost object, a null stands for a field that was left out, and -0.0 is read as 0.0.
    """
    if not isinstance(raw, dict):
        raise InputError(f"{place}: must be a JSON object in braces, not {shown(raw)}")
    fields, strict = _fields(kind), kind.__struct_config__.forbid_unknown_fields
    given = {
        key: value + 0.0 if type(value) is float else value
        for key, value in raw.items()
        if ((value is not None or fields[key].type is Any) if key in fields else strict)
    }
    return _convert_table(given, kind, place)


def check_typos(raw: dict[str, object], keys: Collection[str], place: str) -> None:
    """Raise `InputError` if a key of `raw` looks like a misspelling of one of `keys`.

    Other unknown keys are allowed.
    """
    for key in raw:
        if key not in keys and difflib.get_close_matches(key, _shortlist(key, keys), cutoff=0.7):
            raise _unknown_key(key, keys, place)


def is_name(value: object) -> bool:
    """Return whether `value` is a valid job key or step id: printable text of 1 to `MAX_NAME_CHARS` characters."""
    return isinstance(value, str) and 0 < len(value) <= MAX_NAME_CHARS and value.isprintable()


def shown(value: object) -> str:
    """Format `value` for an error message, shortening it if it is long."""
    if value is None or isinstance(value, bool):
        return {None: "null", True: "true", False: "false"}[value]
    if isinstance(value, date):
        return value.isoformat()
    return "a huge number" if isinstance(value, int) and value.bit_length() > 64 else reprlib.repr(value)


def suggestion(word: object, choices: Collection[str]) -> str:
    """Return "did you mean ...?" with the choice nearest to the word, or list the choices if none is near."""
    if isinstance(word, str) and (close := difflib.get_close_matches(word, _shortlist(word, choices), n=1)):
        return f"did you mean {close[0]!r}?"
    return f"use one of: {', '.join(list(choices)[:12])}{', ...' if len(choices) > 12 else ''}"


def _shortlist(word: str, choices: Collection[str]) -> list[str]:
    """Return the few choices that share the most letters with `word`, or none if it is too long to be typed by hand.

    A client may choose both the word and the choices, and a full comparison takes the cube of their length.
    """
    if len(word) > _TYPED_CHARS:
        return []
    alike = (choice for choice in choices if len(choice) <= 2 * _TYPED_CHARS)
    return heapq.nlargest(
        _SHORTLIST, alike, key=lambda c: difflib.SequenceMatcher(None, c, word).quick_ratio()
    )


@cache
def _fields(kind: type[Struct]) -> dict[str, msgspec.structs.FieldInfo]:
    return {field.encode_name: field for field in msgspec.structs.fields(kind)}


def _unknown_key(key: str, keys: Collection[str], place: str) -> InputError:
    return InputError(f"{place}: there is no field {key[:64]!r} here; {suggestion(key, keys)}")


def _convert_table(raw: object, kind: type[_S], place: str) -> _S:
    """Convert `raw` to a `kind`. If msgspec rejects it, raise an `InputError` that names the field at fault."""
    try:
        return msgspec.convert(raw, kind, builtin_types=_NATIVE)
    except _REJECTED as error:
        broken_rule = str(error)
    if not isinstance(raw, dict):
        raise InputError(f"{place}: must be a table of keys and values, not {shown(raw)}")
    fields = _fields(kind)
    for key in raw:
        if key not in fields and kind.__struct_config__.forbid_unknown_fields:
            raise _unknown_key(key, fields, place)
    for key, field in fields.items():
        if key in raw:
            _check_field(key, raw[key], field.type, place)
        elif field.required:
            raise InputError(f"{place}: `{key}` is missing; give {_wanted(inspect.type_info(field.type))}")
    raise InputError(f"{place}: {broken_rule}")


def _check_field(key: str, value: object, annotation: object, place: str) -> None:
    try:
        msgspec.convert(value, annotation, builtin_types=_NATIVE)
        return
    except _REJECTED:
        declared = inspect.type_info(annotation)
    match _bare(declared), value:
        case inspect.StructType(cls=kind), _:
            _convert_table(value, kind, f"{place}, [{key}]")
        case inspect.DictType(value_type=inspect.StructType(cls=kind)), dict(tables):
            for name, table in tables.items():
                _convert_table(table, kind, f"{place}, [{key}], [{name}]")
        case inspect.VarTupleType(max_length=int(most)), [*items] if len(items) > most:
            raise InputError(f"{place}: `{key}` has {len(items)} entries; the most is {most}")
        case inspect.VarTupleType(item_type=inspect.StructType(cls=kind)), [*tables]:
            for number, table in enumerate(tables, 1):
                called = f" ({table['name']})" if isinstance(table, dict) and "name" in table else ""
                _convert_table(table, kind, f"{place}, {key} {number}{called}")
        case inspect.LiteralType(values=choices), _:
            hint = suggestion(value, list(map(str, choices)))
            raise InputError(f"{place}: `{key}` {shown(value)} is unknown; {hint}")
    raise InputError(f"{place}: `{key}` must be {_wanted(declared)}, not {shown(value)}")


def _bare(declared: inspect.Type) -> inspect.Type:
    """Return the type without its `| None` and its description."""
    match declared:
        case inspect.UnionType(types=[inner, *_]) | inspect.Metadata(type=inner):
            return _bare(inner)
    return declared


def _wanted(declared: inspect.Type) -> str:
    """Describe the valid values of a type, for an error message. A `Meta(description=...)` takes precedence."""
    match declared:
        case inspect.Metadata(extra_json_schema={"description": str(description)}):
            return description
        case inspect.UnionType(types=[inner, *_]) | inspect.Metadata(type=inner):
            return _wanted(inner)
        case inspect.IntType(gt=above, ge=least, le=most) | inspect.FloatType(gt=above, ge=least, le=most):
            words = "a whole number" if isinstance(declared, inspect.IntType) else "a number"
            words += "" if above is None else f" above {above:,.13g}"
            words += "" if least is None else f" from {least:,.13g}"
            if most is None or most == LARGEST:
                return words if least is None else f"{words} up"
            return f"{words} {'and at most' if least is None else 'to'} {most:,.13g}"
        case inspect.StrType():
            return "some text in quotes"
        case inspect.BoolType():
            return "true or false"
        case inspect.DateTimeType():
            return "a time with its zone and without quotes, such as 2027-01-04T00:00:00Z"
        case inspect.LiteralType(values=choices):
            return f"one of: {', '.join(map(str, choices))}"
        case inspect.StructType(cls=kind):
            return f"a table with {', '.join(_fields(kind))}"
        case inspect.DictType(value_type=item):
            return f"a table in which each entry is {_wanted(item)}"
        case inspect.VarTupleType(item_type=item, min_length=least):
            return f"a list of {'one or more ' if least else ''}entries, each {_wanted(item)}"
        case inspect.TupleType(item_types=items):
            return f"a list of {len(items)} entries, each {_wanted(items[0])}"
    return "a value"
