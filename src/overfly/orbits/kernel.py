"""Marks a function as a kernel, which numba compiles. Its signature is kept for mypy."""

from collections.abc import Callable
from typing import TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from overfly.compiling.dispatcher import Kernel

Floats = NDArray[np.float64]
Ints = NDArray[np.int32]

F = TypeVar("F", bound=Callable[..., object])


def kernel(function: F) -> F:
    """Compile a function that divides by zero as NumPy does, without an error."""
    return cast(F, Kernel(function, error_model="numpy"))


def checked_kernel(function: F) -> F:
    """Compile a function that raises `ZeroDivisionError`, as Python does."""
    return cast(F, Kernel(function, error_model="python"))


def inlined_kernel(function: F) -> F:
    """Compile a function as a part of each kernel that calls it."""
    return cast(F, Kernel(function, error_model="python", inline="always"))
