"""Marks a test that shows an open bug. Only its assertion of the promise may fail, and never its set-up."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class BrokenPromise(Exception):
    """An assertion under `promised` has failed."""


def known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=reason)


@contextmanager
def promised() -> Iterator[None]:
    try:
        yield
    except AssertionError as error:
        raise BrokenPromise(str(error)) from error


def known_issue_with_control(reason: str) -> pytest.MarkDecorator:
    """Run the test twice. Without `is_triggered` it must pass, which shows that its promise can be kept."""
    cases = [pytest.param(True, marks=known_issue(reason), id="bug"), pytest.param(False, id="control")]
    return pytest.mark.parametrize("is_triggered", cases)
