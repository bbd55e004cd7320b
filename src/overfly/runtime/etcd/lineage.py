"""Tells whether a copy of the job records has all that the records once had (rule 10 in `rules.py`). No I/O.

Within a generation the records only grow. A recovery ends that generation at some revision, and begins another from
there. So a few numbers say which of all the commits that were ever made are in a copy.
"""

from typing import NamedTuple

from overfly.model.codec import Extensible

MAX_ENDS = 64


class Mark(NamedTuple):
    """A point that the records have reached while they served."""

    generation: int
    revision: int


class Lineage(Extensible, frozen=True):
    """The earlier generations from which a copy of the records descends."""

    ends: tuple[Mark, ...] = ()
    """How much of each the copy has, oldest first."""
    since: int = 0
    """The copy need not account for generations before this: their loss was accepted, or they are long past."""

    def after(self, end: Mark) -> "Lineage":
        """Return the lineage of a generation that begins where this copy ends, at `end`."""
        ends = (*self.ends, end)
        return Lineage(ends, self.since) if len(ends) <= MAX_ENDS else Lineage(ends[1:], ends[1].generation)

    def lacks(self, mark: Mark, end: Mark) -> bool:
        """Return whether a copy with this lineage that ends at `end` lacks some of the commits up to `mark`."""
        return mark.generation >= self.since and not any(
            had.generation == mark.generation and had.revision >= mark.revision for had in (*self.ends, end)
        )
