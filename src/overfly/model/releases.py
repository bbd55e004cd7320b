"""The releases that can serve together, and the one table of which behaviour needs which.

A fleet's *level* is the oldest release that any of its nodes runs, as ground control has heard it. It is kept in the
records, and only rises: see `ground/sequencer/upgrading.py`. Whatever an earlier release could not follow begins only
once `level.allows` it.
"""

from enum import Enum, IntEnum

from msgspec import Struct

from overfly.model.codec import FORMAT, Extensible


class Feature(Enum):
    """A behaviour that the release before its own could not follow. Its value is what a refusal calls it."""

    SPREAD_SHARDS = "shards at several sites"
    SHARED_EXPOSURES = "shared exposures"
    ROOM_AS_USED = "booking room only while it is used"
    FLEET_CHANGES = "a change of the fleet or its orbits"
    DENIALS = "denying passes"
    FORECASTS = "a new forecast"
    REMOVALS = "deletion or expiry"
    OBJECT_STORE = "an object store"
    TEAMS = "a team"
    DESK = "the order desk"
    STANDING_CONFIRMATIONS = "delivering on old confirmations"


class Release(IntEnum):
    """A release's number is the format in its stamps. It is sent as a plain number, which may be a later release's."""

    V0_2 = 3
    V0_3 = 4

    @classmethod
    def up_to(cls, number: int) -> "Release":
        """Return the release of this number, or the newest that is known here."""
        return cls(max(OLDEST, min(number, THIS_RELEASE)))

    def allows(self, feature: Feature) -> bool:
        return self >= NEEDS[feature]


OLDEST = Release.V0_2
"""The level of records that state none."""
THIS_RELEASE = Release(FORMAT)

NEEDS: dict[Feature, Release] = dict.fromkeys(Feature, Release.V0_3)


def release_text(number: int) -> str:
    """Return a version such as 0.3. Versions that differ only in their third part have one format."""
    return f"0.{number - 1}"


class Hosting(Struct, frozen=True):
    """How a fleet is spread over hosts. One that is on a single host has no other release to allow for."""

    hosts: dict[str, str] = {}
    """The name of each node's host."""
    first_level: Release = THIS_RELEASE
    """The release that made the cluster or last restored it."""


class UpgradeStatus(Extensible, frozen=True):
    level: str
    """The release whose behaviour the fleet has."""
    hosts: dict[str, str | None]
    """Each host's release, or null if the leader has not heard it. A leader of 0.2 hears none."""

    def refusal_of(self, feature: Feature) -> str:
        needed = release_text(NEEDS[feature])
        behind = [host for host, release in self.hosts.items() if release in (None, self.level)]
        wait = f"{', '.join(behind)} may not have it yet" if behind else "their nodes are still confirming it"
        return (
            f"{feature.value} needs release {needed} on every host, and {wait}; see `overfly upgrade status`"
        )


class UpgradeEnd(Struct, frozen=True, forbid_unknown_fields=True):
    without: tuple[str, ...]
    """The hosts that are not to be waited for."""
