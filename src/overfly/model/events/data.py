"""The events of a step's output and its pieces."""

from collections.abc import Mapping, Sequence

from msgspec import UNSET, UnsetType, field

from overfly.model.events.event import Event


class OutputEvent(Event):
    job: str
    step: str
    attempt: int


class Captured(OutputEvent):
    """A capture has ended."""

    start: float
    off_nadir_deg: float
    azimuth_deg: float
    t: float
    turn_deg: float | UnsetType = UNSET
    """How far the satellite turned before it."""
    aim: Sequence[float] | UnsetType = UNSET
    """Where the camera pointed, if that was not the target or the exposure was shared."""
    battery_wh: float | UnsetType = UNSET


class Computed(OutputEvent):
    """A processing step has ended."""

    start: float
    inputs: Mapping[str, int]
    """The attempt of each step that it read."""
    battery_wh: float | UnsetType = UNSET


class Saved(OutputEvent):
    """Every byte of the output has two durable holders."""


class Previewed(OutputEvent):
    """A client can fetch the preview of this capture. Each site that keeps it logs this."""


class Superseded(OutputEvent):
    """Ground control has chosen another attempt of the step."""


class PieceEvent(OutputEvent):
    offset_mb: float
    size_mb: float


class Stored(PieceEvent):
    """These bytes are durable at this node."""

    source: str | None = field(default=None, name="from")
    """The node that sent them, unless they were made here."""
    t: float | UnsetType = UNSET


class Kept(PieceEvent):
    """A node that starts has found these bytes on its disk."""


class Released(PieceEvent):
    """The node is about to delete these bytes."""

    why: str | UnsetType = UNSET


class SetAside(PieceEvent):
    """These bytes stay on the disk, but cannot be used."""


class ReadAgain(PieceEvent):
    """Bytes that were set aside have turned out whole."""


class SpareDeclined(Event):
    """A spare that replaces a lost copy has crossed, but this node has the piece already, or cannot take it."""

    job: str
    sender: str
