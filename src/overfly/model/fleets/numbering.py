"""Keeps a stop or a restore from giving one node's `ipn:` number to another.

The numbers must follow from the fleet file alone, since an empty satellite and `overfly contacts` have nothing else.
So a new file either keeps every number that has been given out, or begins after the last of them.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from overfly.model.codec import Extensible
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import basis_of
from overfly.model.fleets.fleet import Fleet


class Numbering(Extensible, frozen=True):
    """The `ipn:` numbers that a fleet has given out from `first` on. Those below it count as given out too."""

    first: int
    basis: str
    """That of the fleet file, or "" if a file without numbers has replaced it."""
    names: tuple[str, ...]
    joined: tuple[str, ...] = ()
    """The nodes that may have the numbers after those of `names`, in an order that only the fleet's versions know."""

    @classmethod
    def of(cls, fleet: Fleet) -> Self | None:
        first, in_order = fleet.settings.first_ipn, sorted(fleet.names, key=fleet.ipn_number)
        return None if first is None else cls(first, basis_of(fleet), tuple(in_order))

    def with_joined(self, nodes: Iterable[str]) -> Self:
        return replace(self, joined=tuple(sorted({*self.joined, *nodes}.difference(self.names))))

    def after(self, new: Fleet, place: Path) -> "Numbering":
        """Return the numbering under a new fleet file. Raise `InputError` if that could give a number out again."""
        first, numbered = new.settings.first_ipn, (*self.names, *self.joined)
        keeps_versions = basis_of(new) == self.basis
        if first is None:
            return self if keeps_versions else replace(self, basis="")
        keeps_order = keeps_versions or (len(self.joined) <= 1 and new.names[: len(numbered)] == numbered)
        if first < (unused := self.first + len(numbered)) and not (first == self.first and keeps_order):
            raise InputError(
                f"{place}: would give `ipn:` numbers out again that other nodes have had; set `first_ipn` to {unused} "
                "or more, and export the contact plan again for other DTN nodes"
            )
        return (
            replace(self, first=first)
            if keeps_versions
            else Numbering(first, basis_of(new), tuple(new.names))
        )
