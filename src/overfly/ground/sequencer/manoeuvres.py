"""The later segments of ephemerides, which wait in the records until they are nearly due.

No version can begin before an earlier one. If next week's manoeuvre became a version today, it would hold back every
refresh until then.
"""

from collections.abc import Sequence

from overfly.ground.records.schema import VERSION
from overfly.model import codec
from overfly.model.almanac import FleetVersion, Manoeuvre, basis_of
from overfly.model.fleet import Fleet
from overfly.model.ports import Records

NOTICE_S = 3 * 3600
"""A manoeuvre becomes a version this long before it is flown, so that jobs are repaired and satellites told in time."""
MOST_PLANNED = 2000


def key_of_planned(fleet: Fleet) -> str:
    return f"{VERSION}{basis_of(fleet)}.planned"


async def read_planned(records: Records, fleet: Fleet) -> list[FleetVersion]:
    """Return a draft for each planned manoeuvre, in order of time."""
    entry = await records.get(key_of_planned(fleet))
    return codec.decode(entry.value, list[FleetVersion]) if entry else []


def listed(drafts: Sequence[FleetVersion]) -> tuple[Manoeuvre, ...]:
    return tuple(Manoeuvre(draft.from_s, name) for draft in drafts for name in draft.satellites)
