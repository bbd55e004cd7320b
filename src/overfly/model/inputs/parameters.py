"""The parameters that a job gives to a plug-in. The fleet file declares each with a default, which fixes its type.

Ground control imports no plug-in, so it checks a job against that declaration.
"""

import math
from collections.abc import Mapping

from overfly.model.errors import InputError
from overfly.model.inputs.fields import shown, suggestion

Value = bool | int | float | str
Parameters = tuple[tuple[str, Value], ...]
"""A step's names and values, in one form for all ways of writing them: sorted, and with 2 for 2.0."""

MAX_PARAMETERS, MAX_NAME_CHARS, MAX_TEXT_CHARS = 16, 40, 200
"""Parameters go up to a satellite with each of its steps, so they are few and short."""
_LARGEST_WHOLE = 2**53
_KINDS = {bool: "true or false", int: "a whole number", float: "a number", str: "text in quotes"}


def parameters_of(given: Mapping[str, object], place: str) -> Parameters:
    """Return parameters as a step keeps them, or raise `InputError` if no plug-in could take them."""
    if len(given) > MAX_PARAMETERS:
        raise InputError(f"{place}: has {len(given)} parameters; the most is {MAX_PARAMETERS}")
    for name in given:
        if not (name.isascii() and name.isidentifier() and len(name) <= MAX_NAME_CHARS):
            raise InputError(
                f"{place}: {shown(name)} is no name for a parameter; use up to {MAX_NAME_CHARS} letters, digits "
                "and underscores, as for an argument in Python"
            )
    return tuple((name, _plain(given[name], f"{place}: the parameter `{name}`")) for name in sorted(given))


def _plain(value: object, place: str) -> Value:
    match value:
        case bool():
            return value
        case int() | float() if abs(value) <= _LARGEST_WHOLE and value == int(value):
            return int(value)
        case float() if math.isfinite(value):
            return float(value)
        case str() if len(value) <= MAX_TEXT_CHARS and value.isprintable():
            return str(value)
    raise InputError(
        f"{place} must be true, false, a finite number, or printable text of up to {MAX_TEXT_CHARS} characters, "
        f"not {shown(value)}"
    )


def arguments_of(op: str, declared: Mapping[str, Value], given: Parameters, place: str) -> dict[str, Value]:
    """Return each declared parameter of `op` in its own type, or raise `InputError` if `given` does not fit them."""
    arguments = dict(sorted(declared.items()))
    for name, value in given:
        if not declared:
            raise InputError(f"{place}: {op} has no parameters; leave out `{name}`")
        if name not in declared:
            raise InputError(f"{place}: {op} has no parameter `{name}`; {suggestion(name, declared)}")
        kind = type(declared[name])
        if type(value) is not kind and (type(value), kind) != (int, float):
            raise InputError(f"{place}: the parameter `{name}` must be {_KINDS[kind]}, not {shown(value)}")
        arguments[name] = kind(value)
    return arguments
