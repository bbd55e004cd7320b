"""A *rehearsal* is the dry run of an order in parts: a dry run of each part, planned beside those before it."""

from overfly.model.codec import Extensible

FORGOTTEN = 410
"""The answer of a leader that lacks a rehearsal's earlier plans, as a new one does. The rehearsal must begin again."""


class Rehearsed(Extensible, frozen=True):
    """The place of one dry run in its rehearsal."""

    name: str
    fitted: int
    """How many of the rehearsal's dry runs have fitted, as far as its caller has heard."""
    ahead_s: float
    """The job is planned as if it were submitted so much later, since parts may wait for others to end."""
