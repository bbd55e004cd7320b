"""The types of the data that a control site sends to `overfly backup`."""

from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct

from overfly.model.calls.listing import Change
from overfly.model.calls.principal import Principal
from overfly.model.codec import Extensible
from overfly.model.fleets.numbering import Numbering
from overfly.model.identity import FIRST_ERA, Era
from overfly.model.jobs.expiry import Horizon
from overfly.model.jobs.history import JobHistory
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.pause import Pause

DESK = "desk/"
"""How the keys of the order desk's entries in the records begin."""


class TokenHash(Extensible, frozen=True):
    """An API token as the fleet stores it: its hash and its holder, but not the token itself."""

    sha256: str
    holder: Principal


class Snapshot(Struct, frozen=True):
    """The job records at one moment. Every job ever admitted is either in `jobs` or in the archive."""

    fleet: str
    epoch: datetime
    now_s: float
    segments: int
    """How many segments the archive had at the snapshot. Segments never change, so they can be fetched later."""
    jobs: tuple[Change, ...]
    outages: tuple[PlannedOutage, ...]
    tokens: tuple[TokenHash, ...]
    pause: Pause | None = None
    era: Era = FIRST_ERA
    fleet_id: str = ""
    """What the folders of this fleet's control sites name as their owner."""
    desk: dict[str, bytes] = {}
    """The order desk's entries."""
    versions: dict[str, bytes] = {}
    """The entries of the fleet's versions after the first."""
    horizon: Horizon = Horizon()
    """What has expired. The records here and in the segments do not show that: one with `removed` is a tombstone."""
    sites: int | None = None
    """How many control sites the fleet has."""
    trail: dict[str, int] = {}
    """How many entries each topic of the audit trail has had. The entries can be fetched later."""
    numbering: Numbering | None = None
    archive_sha256: str = ""
    """The `ArchiveDigest` of the `segments`."""


class ArchiveDigest(Struct, frozen=True):
    """What tells the first so many segments of an archive from those of any other, such as a copy's that has run on."""

    sha256: str


class BackupTaken(Struct, frozen=True, forbid_unknown_fields=True):
    """Word from `overfly backup` that it has verified a backup."""

    mission_s: Annotated[float, Meta(ge=0)]
    """The time of the backup's snapshot."""


class SavedJob(Extensible, frozen=True):
    cursor: int
    """The cursor of the job's latest change."""
    history: JobHistory
