"""A hot loop calls a kernel's machine code directly, but only while there is no doubt about its types."""

import numpy as np
import pytest

from overfly.compiling import cache
from overfly.orbits.kernel import Floats, direct, lean_kernel


def test_a_kernel_that_has_been_given_other_types_is_not_called_directly(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    @lean_kernel
    def first(values: Floats) -> float:
        return values[0]

    monkeypatch.setattr(cache, "root", lambda: None)
    assert direct(first) is first and first(np.array([1.5])) == 1.5
    assert direct(first) is not first and direct(first)(np.array([2.5])) == 2.5
    assert first(np.array([3])) == 3
    assert direct(first)(np.array([4])) == 4 and direct(first)(np.array([4.5])) == 4.5
