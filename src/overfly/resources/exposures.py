"""The ledger's *exposures*. An exposure is one use of a camera, and yields a capture for each job that holds it.

Each of those jobs has a reservation of its own, with the same camera, slot and aim. The camera is reserved once, from
when the first of them enters the ledger until the last has left. So no job depends on another's plan, and a new leader
finds the exposures again from the plans alone.

A reservation's flags hold the aim to within a kilometre, which will do for turns. Sharing needs the exact one, which is
in `Reservations.aims`. No further job can join an exposure whose exact aim is not known.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from overfly.model.jobs.plan import Point, Reservations
from overfly.orbits.kernel import Floats, checked_kernel
from overfly.resources import timelines as tl
from overfly.resources.timelines import Rows

_LAT_STEPS, _LON_STEPS, _FLAG_BITS = 1 << 14, 1 << 15, 2
ROUNDING_KM = 0.9
"""An aim is rounded to fit beside the flags of its reservation, which moves it by up to this much."""
MAX_CAPTURES = 255
"""A plan with more captures counts as having this many, so that the ledger's 16-bit sums cannot overflow."""


def flags_for(aim: Point) -> int:
    """Return the FLAGS of a capture's reservation, with its aim in the bits that no flag uses."""
    row = min(int((aim[0] + 90) / 180 * _LAT_STEPS), _LAT_STEPS - 1)
    return (row * _LON_STEPS + int((aim[1] + 180) / 360 * _LON_STEPS) % _LON_STEPS) << _FLAG_BITS


@checked_kernel
def rounded_aim(flags: int) -> Point:
    row, column = divmod(flags >> _FLAG_BITS, _LON_STEPS)
    return (row + 0.5) * 180 / _LAT_STEPS - 90, (column + 0.5) * 360 / _LON_STEPS - 180


def exposure_of(capture: tl.Row, step: int = 0) -> tl.Row:
    """Return what the reservations of one exposure have in common."""
    return tl.Row(capture.resource, capture.start_s, capture.end_s, 0, tl.CAPTURE, step, capture.flags)


class Share(NamedTuple):
    """One job's part in an exposure."""

    aim: Point | None
    captures: int
    """How many captures the job's plan has."""


Shares = dict[tl.Row, Share]


def shares_in(reservations: Reservations, rows: Rows, ids: Sequence[str]) -> Shares:
    """Return the job's part in each of its exposures. `rows` are its `reservations`, and `ids` the resources'."""
    captures = tl.from_array(rows[rows[:, tl.PURPOSE] == tl.CAPTURE])
    aims, count = (
        {(camera, start_s): aim for camera, start_s, aim in reservations.aims},
        min(len(captures), MAX_CAPTURES),
    )
    found = ((row, aims.get((ids[row.resource], row.start_s))) for row in captures)
    return {
        exposure_of(row): Share(aim if aim and flags_for(aim) == row.flags else None, count)
        for row, aim in found
    }


class Exposures:
    def __init__(self) -> None:
        self._cameras: dict[int, dict[tl.Row, dict[str, Share]]] = {}
        """The holders of each exposure, by camera."""
        self._joinable: dict[int, Floats] = {}
        """The answers of `joinable` that are still true."""
        self._ignored: frozenset[tl.Row] = frozenset()

    def holders(self, capture: tl.Row) -> Mapping[str, Share]:
        """Return the jobs that hold the exposure which `capture` is, or would be, a reservation of."""
        return self._cameras.get(capture.resource, {}).get(exposure_of(capture), {})

    def enter(self, owner: str, shares: Shares, sign: int) -> None:
        """Add a job's shares if `sign` is 1, and remove them if it is -1."""
        for exposure, share in shares.items():
            self._joinable.pop(exposure.resource, None)
            on_camera = self._cameras.setdefault(exposure.resource, {})
            if sign > 0:
                on_camera.setdefault(exposure, {})[owner] = share
            elif len(on_camera[exposure]) > 1:
                del on_camera[exposure][owner]
            else:
                del on_camera[exposure]

    def rows(self, among: Iterable[tl.Row] | None = None) -> Rows:
        """Return one reservation for each exposure that is held. Its STEP is the fewest `captures` of any holder."""
        if among is None:
            among = (exposure for on_camera in self._cameras.values() for exposure in on_camera)
        return tl.to_array(
            [
                exposure_of(exposure, min(share.captures for share in holders.values()))
                for exposure in among
                if (holders := self.holders(exposure))
            ]
        )

    def rows_after(self, touched: Iterable[tl.Row], change: Mapping[str, Shares]) -> Rows:
        """Return what the exposures in `touched` would reserve, if the jobs in `change` had those shares instead.

        An exposure whose holders would not agree on its exact aim has a reservation for each aim, and so does not fit.
        """
        rows = []
        for exposure in touched:
            holders, aims = self.holders(exposure), set[Point | str | None]()
            aims.update(_aim(holders) for owner in holders if owner not in change)
            for owner, shares in change.items():
                if share := shares.get(exposure):
                    aims.add(share.aim or (_aim(holders) if owner in holders else owner))
            rows += [exposure] * len(aims)
        return tl.to_array(rows)

    def not_held(self, rows: Rows) -> Rows:
        """Return `rows` without the captures whose exposures have their cameras reserved already."""
        captures = np.flatnonzero(rows[:, tl.PURPOSE] == tl.CAPTURE)
        is_held = [bool(self.holders(row)) for row in tl.from_array(rows[captures])]
        return np.delete(rows, captures[is_held], axis=0) if any(is_held) else rows

    def ignore(self, captures: Collection[tl.Row]) -> None:
        """Let no job join the exposures of these captures, until the next call."""
        self._ignored, self._joinable = frozenset(map(exposure_of, captures)), {}

    def joinable(self, camera: int) -> Floats:
        """Return the camera's exposures that a job may join, as rows of start, end, latitude and longitude."""
        if camera not in self._joinable:
            found = (
                (exposure.start_s, exposure.end_s, *aim)
                for exposure, holders in self._cameras.get(camera, {}).items()
                if exposure not in self._ignored and (aim := _aim(holders))
            )
            self._joinable[camera] = np.array(sorted(found), float).reshape(-1, 4)
        return self._joinable[camera]


def _aim(holders: Mapping[str, Share]) -> Point | None:
    return next((share.aim for share in holders.values() if share.aim), None)
