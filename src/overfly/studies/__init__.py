"""Studies answer "what if?": they run variants of a fleet over many seeds, and compare them. See docs/studies.md."""

from typing import TYPE_CHECKING

from overfly.studies.extra import require_extra

if TYPE_CHECKING:
    from overfly.studies.api import run_study

__all__ = ["run_study"]


def __getattr__(name: str) -> object:
    """Import `run_study` on first use.

    It needs pandas and Dask, which are slow to load, and the child process that makes a single run imports this package
    but needs neither.
    """
    if name == "run_study":
        require_extra()
        from overfly.studies.api import run_study

        return run_study
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
