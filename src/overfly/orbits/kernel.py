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


def lean_kernel(function: F) -> F:
    """Compile a `checked_kernel` that makes and returns no array, and so need not count references to any.

    Counting takes two atomic operations for each array in the arguments, at each call.
    """
    return cast(F, Kernel(function, error_model="python", _nrt=False))


def inlined_kernel(function: F) -> F:
    """Compile a function as a part of each kernel that calls it."""
    return cast(F, Kernel(function, error_model="python", inline="always"))


def direct(function: F) -> F:
    """Return a kernel's machine code, for a hot loop that gives it the same types as every other caller does.

    Python otherwise works out the types of all arguments at each call, which for nested tuples takes longer than most
    kernels do. Until the kernel has been called, and if it has been given several sets of types, it is returned itself.
    """
    return cast(F, cast(Kernel, function).only_entry_point() or function)
