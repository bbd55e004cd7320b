"""Keeps a stop from giving one node's `ipn:` number to another.

The numbers must follow from the fleet file alone, since an empty satellite and `overfly contacts` have nothing else.
So a new file either keeps every number that has been given out, or begins after the last of them.
"""

from collections.abc import Collection
from pathlib import Path

from overfly.model.almanac import basis_of
from overfly.model.errors import InputError
from overfly.model.fleet import Fleet


def require_unused_numbers(new: Fleet, old: Fleet, joined: Collection[str], place: Path) -> None:
    """Raise `InputError` if `new` could give a number out again. `joined` has the nodes that may have joined `old`."""
    first, old_first = new.settings.first_ipn, old.settings.first_ipn
    if first is None or old_first is None:
        return
    numbered = (*old.names, *joined)
    # Only the versions say in which order several nodes have joined, and those end with the basis.
    keeps_order = basis_of(new) == basis_of(old) or (
        len(joined) <= 1 and new.names[: len(numbered)] == numbered
    )
    if first < (unused := old_first + len(numbered)) and not (first == old_first and keeps_order):
        raise InputError(
            f"{place}: would give `ipn:` numbers out again that other nodes have had; set `first_ipn` to {unused} or "
            "more, and export the contact plan again for other DTN nodes"
        )
