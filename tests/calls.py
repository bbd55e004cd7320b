"""Counts the calls that a piece of code makes, as a measure of its work that no clock disturbs."""

import gc
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def counted_calls() -> Iterator[Counter[str]]:
    """No garbage is collected meanwhile, since the finalizers of earlier tests' objects would count too."""
    calls = Counter[str]()
    was_collecting = gc.isenabled()
    gc.disable()
    sys.setprofile(lambda _frame, event, _: calls.update([event] if event.endswith("call") else []))
    try:
        yield calls
    finally:
        sys.setprofile(None)
        if was_collecting:
            gc.enable()
