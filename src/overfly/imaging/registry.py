"""Operations by name: the four built in, and plug-ins from the entry point group `overfly.operations`."""

import inspect
import sys
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import cache
from typing import TYPE_CHECKING

from overfly.imaging.change import change
from overfly.imaging.operations import Operation, cloud_mask, mosaic, orthorectify
from overfly.imaging.tracebacks import described, print_traceback
from overfly.model.errors import InputError

if TYPE_CHECKING:
    from importlib.metadata import EntryPoints

GROUP = "overfly.operations"

BUILT_IN: dict[str, Operation] = {op.__name__: op for op in (cloud_mask, orthorectify, mosaic, change)}


@cache
def find_operation(name: str) -> Operation:
    """Return the operation called `name`, or raise InputError if it is not installed or cannot be loaded.

    A built-in takes precedence over a plug-in of the same name, so that installing a package cannot alter products.
    This imports the plug-in's code, so call it only in the child process that `imager.py` starts for a plug-in.
    """
    if name in BUILT_IN:
        return BUILT_IN[name]
    installed = installed_plug_ins()
    if name not in installed.names:
        known = ", ".join(sorted({*BUILT_IN, *installed.names}))
        raise InputError(
            f"fleet file, [op] {name}: no such operation is installed (there are: {known}). Correct the "
            f'name, or install a package with an entry point "{name}" in the group "{GROUP}".'
        )
    try:
        operation: Operation = installed[name].load()
    except Exception as error:
        print_traceback(error)
        raise InputError(
            f"fleet file, [op] {name}: its plug-in {installed[name].value} cannot be loaded "
            f"({described(error, installed[name].module)}). "
            "Mend or reinstall that package."
        ) from error
    return operation


def unload(name: str) -> None:
    """Have `find_operation` import a plug-in's package anew, so that it starts from the state of its first call."""
    package = installed_plug_ins()[name].module.partition(".")[0]
    for module in [it for it in sys.modules if it.partition(".")[0] == package]:
        del sys.modules[module]
    find_operation.cache_clear()


def check_signature(name: str, operation: Operation, parameters: Mapping[str, object]) -> None:
    """Raise InputError unless a plug-in can be called with just the parameters that the fleet file declares."""
    try:
        with suppress(ValueError):  # A compiled function may have no signature.
            inspect.signature(operation, follow_wrapped=False).bind([], None, **parameters)
    except TypeError as error:
        raise InputError(
            f"fleet file, [op] {name}: its plug-in does not fit its `parameters` ({error}). "
            "Declare those that the function takes after `inputs` and `context`."
        ) from None


def not_installed(names: Iterable[str]) -> list[str]:
    return sorted(name for name in names if name not in BUILT_IN and name not in installed_plug_ins().names)


@cache
def installed_plug_ins() -> "EntryPoints":
    from importlib.metadata import entry_points  # slow, and most fleets never need it

    return entry_points(group=GROUP)
