"""The option `--param`, which sets a parameter of a plug-in."""

import json
from collections.abc import Mapping
from typing import Annotated

import typer

from overfly.model.errors import InputError
from overfly.model.inputs.fields import shown
from overfly.model.inputs.parameters import Value, parameters_of

Param = Annotated[
    list[str] | None,
    typer.Option(
        metavar="[STEP.]NAME=VALUE",
        help="Set a parameter of a plug-in. The value is JSON, such as 20 or true, or else text.",
    ),
]


def parameters_in(
    options: list[str] | None, own_step: str, kept: Mapping[str, Mapping[str, Value]] = {}
) -> dict[str, dict[str, Value]]:
    """Return the parameters that are `kept`, with those of `--param`, by step and name."""
    found = {step: dict(values) for step, values in kept.items()}
    for option in options or ():
        key, equals, text = option.partition("=")
        step, _, name = key.rpartition(".")
        if not equals:
            raise InputError(f"--param must be NAME=VALUE, such as contrast=20, not {shown(option)}")
        try:
            value = json.loads(text)
        except (ValueError, RecursionError):
            value = text
        found.setdefault(step or own_step, {}).update(parameters_of({name: value}, "--param"))
    return found
