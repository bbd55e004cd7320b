"""Digests all that a kernel's machine code follows from: its own code, its callees' and the constants that they read.

Numba's own cache looks only at the file that defines a kernel, so it misses a change to a callee or to a constant in
another file, and starts again after any edit to that one.
"""

import hashlib
import platform
from collections.abc import Iterator
from enum import Enum
from types import CodeType, FunctionType, ModuleType
from typing import Any

import llvmlite
import numba
import numpy as np
from numba.extending import is_jitted

_TOOLS = platform.python_version(), numba.__version__, llvmlite.__version__, np.__version__
_LIBRARIES = {"builtins", "math", "numba", "numpy"}
"""The versions of the tools stand for all that these packages define."""


def digest_of(kernel: Any) -> str:
    """Return the digest of a kernel. Comments, line numbers and the place of the source count for nothing."""
    return hashlib.sha256(repr((_TOOLS, *_facts(kernel, (), set()))).encode()).hexdigest()


def _facts(value: Any, names: tuple[str, ...], seen: set[object]) -> Iterator[object]:
    """Yield what the compiler can learn from `value`, in a function whose code uses `names`."""
    if is_jitted(value):
        yield sorted(value.targetoptions.items())
        yield from _facts(value.py_func, (), seen)
    elif isinstance(value, ModuleType):
        yield value.__name__
        if value.__name__.partition(".")[0] not in _LIBRARIES and (value, names) not in seen:
            seen.add((value, names))
            yield from _members(vars(value), names, seen)
    elif isinstance(value, np.ndarray | np.generic):
        yield value.dtype.descr, value.shape, value.strides, hashlib.sha256(value.tobytes()).hexdigest()
    elif isinstance(value, tuple):
        yield len(value), *_facts(type(value), (), seen)
        for item in value:
            yield from _facts(item, names, seen)
    elif isinstance(value, FunctionType | type):
        yield value.__module__, value.__qualname__
        if value.__module__.partition(".")[0] not in _LIBRARIES and value not in seen:
            seen.add(value)
            yield from _of_class(value, seen) if isinstance(value, type) else _of_function(value, seen)
    elif isinstance(value, CodeType):
        yield value.co_code, value.co_names, value.co_varnames, value.co_freevars, value.co_exceptiontable
        yield from _facts(value.co_consts, (), seen)
    else:
        # If this text holds an address, the kernel is compiled again in each process, and so is never stale.
        yield repr(value)


def _of_function(function: FunctionType, seen: set[object]) -> Iterator[object]:
    names = tuple(_names_in(function.__code__))
    enclosed = tuple(cell.cell_contents for cell in function.__closure__ or ())
    yield from _facts((function.__code__, function.__defaults__, enclosed), names, seen)
    yield from _members(function.__globals__, names, seen)


def _of_class(kind: type, seen: set[object]) -> Iterator[object]:
    if issubclass(kind, Enum):
        yield repr(list(kind))
    yield getattr(kind, "_fields", None)
    yield from _facts(tuple(getattr(kind, "_field_defaults", {}).items()), (), seen)


def _members(space: dict[str, Any], names: tuple[str, ...], seen: set[object]) -> Iterator[object]:
    for name in names:
        if name in space:
            yield name
            yield from _facts(space[name], names, seen)


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _names_in(inner)
