"""The one rule for errors in a desk's own duties: an error costs only the item that it was met in.

Every desk reads the same jobs and orders. An error that ended one desk would end them all, and again at each start.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from overfly.model.errors import Unavailable

OnBug = Callable[[Exception], None]


@contextmanager
def contained(on_bug: OnBug, item: str) -> Iterator[None]:
    """Report an error in the work on `item`, and go on. `Unavailable` is no fault of the item's, so it is raised."""
    try:
        yield
    except Unavailable:
        raise
    except Exception as error:
        error.add_note(f"The order desk met this error in {item}, and went on with its other work.")
        on_bug(error)
