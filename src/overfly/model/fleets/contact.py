"""A contact, as one of its two ends sees it."""

from msgspec import Struct

from overfly.model.codec import Extensible


class Contact(Struct, frozen=True, gc=False):
    peer: str
    start_s: float
    end_s: float
    out_mbps: float
    """The data rate towards the peer. The rate from the peer is the same, except in a ground pass."""
    is_booked: bool = False
    """Whether this is a pass that was booked on demand, and so is not in the standing contact plan."""
    is_hail: bool = False
    """Whether only the station knew of this pass, and has called the satellite. It carries only control bundles."""

    def includes(self, peer: str, start_s: float) -> bool:
        """Return whether the standing contact with `peer` from `start_s` is this one, or what new orbits left of it."""
        return peer == self.peer and self.start_s <= start_s < self.end_s


class BrokenContact(Extensible, frozen=True, array_like=True):
    """A contact that broke while it was open. It carries nothing until its end, even if both nodes are working."""

    witness: str
    peer: str
    end_s: float
    denied_s: float | None = None
    """If given, this stands for all passes over `peer` from then to `end_s`: those of `witness`, if it is named."""


class StandingLink(Extensible, frozen=True, array_like=True):
    """One contact of the standing contact plan, between the satellite `a` and the node `b`."""

    a: str
    b: str
    start_s: float
    end_s: float
