"""Reads an Orbit Ephemeris Message (CCSDS 502.0-B), in KVN or XML, and fits SGP4 elements to each object in it.

Overfly propagates by SGP4 alone. So it takes the elements that come nearest to the positions, in the least-squares
sense. A manoeuvre begins a new segment, so each is fitted by itself, and holds until the next one begins.

Every state from the time of the change on is met within 5 km, by several sets of elements if one cannot follow a
segment. The fits do not depend on that time, so the same file gives the same elements whenever it is handed in.
"""

import math
import re
from collections.abc import Iterator
from datetime import datetime
from typing import NamedTuple
from xml.etree import ElementTree

import numpy as np
from skyfield.api import load
from skyfield.sgp4lib import TEME

from overfly.model.errors import InputError
from overfly.model.fleets.element_file import read_epoch
from overfly.model.fleets.fleet import Elements, Fleet
from overfly.model.inputs.fields import shown
from overfly.orbits.earth import days_since_j2000, earth_fixed
from overfly.orbits.fitting import FEWEST_STATES, SHORTEST_S, WORST_KM, fits_from_the_end
from overfly.orbits.kernel import Floats

_DAY_S = 86_400
_EARTH_RAD_PER_S = 7.2921159e-5
_INERTIAL = ("EME2000", "J2000", "MJ2000", "GCRF", "ICRF")
"""The first three are names of one frame. The others differ from it by about a metre in low orbit."""
_COLUMNS = ("EPOCH", "X", "Y", "Z", "X_DOT", "Y_DOT", "Z_DOT")


class _Segment(NamedTuple):
    metadata: dict[str, str]
    rows: list[list[str]]
    """Each has the `_COLUMNS`, as text."""


def is_oem(text: str) -> bool:
    return "CCSDS_OEM_VERS" in text


def fit_oem(
    text: str, place: str, fleet: Fleet, from_s: float
) -> tuple[dict[float, list[Elements]], set[str]]:
    """Return elements for each segment that holds at `from_s` or later, by the time from which they hold.

    Also return the names of the file's objects that are not in the fleet. Their segments are passed over.
    """
    arcs: dict[str, list[_Arc]] = {}
    others: set[str] = set()
    for number, segment in enumerate(
        _from_xml(text, place) if text.lstrip()[0] == "<" else _from_kvn(text), 1
    ):
        where = f"{place}, segment {number}"
        if name := _satellite(segment, fleet, where):
            arcs.setdefault(name, []).append(_Arc(segment, fleet, where))
        else:
            others.add(segment.metadata["OBJECT_NAME"])
    if others and not arcs:
        raise _misnamed(place, min(others), 0, fleet)
    if not arcs:
        raise InputError(f"{place}: no segment has any states; copy the file again")
    fitted: dict[float, list[Elements]] = {}
    for name, own in arcs.items():
        own.sort(key=lambda arc: arc.start_s)
        for arc, until_s in zip(own, (*(later.start_s for later in own[1:]), math.inf), strict=True):
            begins_s = max(from_s, arc.start_s)
            for time_s, elements in arc.fits(name, begins_s, until_s) if begins_s < until_s else ():
                fitted.setdefault(time_s, []).append(elements)
    return fitted, others


class _Arc:
    """The states of one segment."""

    def __init__(self, segment: _Segment, fleet: Fleet, where: str) -> None:
        self._segment, self._fleet, self._where = segment, fleet, where
        self._times, self._states = _states(segment, where)
        self._times_s = np.array([(time - fleet.epoch).total_seconds() for time in self._times])
        usable = segment.metadata.get("USEABLE_START_TIME")
        self.start_s = (
            (read_epoch(usable, where) if usable else self._times[0]) - fleet.epoch
        ).total_seconds()
        self._check_end()

    def _check_end(self) -> None:
        """The states of a whole segment reach its stated end, or stop less than a step before that."""
        metadata, steps_s = self._segment.metadata, np.diff(self._times_s)
        if stop := metadata.get("STOP_TIME"):
            lacking_s = (read_epoch(stop, self._where) - self._times[-1]).total_seconds()
            if lacking_s > max(0.99 * float(np.median(steps_s)) if steps_s.size else 0, 0.5):
                raise InputError(
                    f"{self._where}: is cut short, since its states end at {self._segment.rows[-1][0]} "
                    f"and its `STOP_TIME` is {stop}; copy the file again"
                )

    def fits(self, name: str, from_s: float, until_s: float) -> Iterator[tuple[float, Elements]]:
        """Yield the elements for a span, each with the time from which they hold.

        The last segment's elements hold beyond its states, so it needs an hour of them.
        """
        times_s, is_last = self._times_s, until_s == math.inf
        ahead_s = times_s[(from_s <= times_s) & (times_s <= min(until_s, from_s + _DAY_S))]
        if until_s - from_s >= SHORTEST_S and (
            len(ahead_s) < FEWEST_STATES or (is_last and np.ptp(ahead_s) < SHORTEST_S)
        ):
            raise InputError(
                f"{self._where}: satellite {name} needs an hour of states, and at least {FEWEST_STATES}, in the day "
                f"from {from_s:.0f} s; give a later ephemeris"
            )
        first = max(int(np.searchsorted(times_s, min(self.start_s, until_s - SHORTEST_S), "right")) - 1, 0)
        rows = slice(first, max(int(np.searchsorted(times_s, until_s, "right")), first + 1))
        teme = _in_teme(self._segment, self._times[rows], self._states[rows].copy(), self._where)
        for fit in fits_from_the_end(self._fleet, name, times_s[rows], teme):
            if fit.worst_km == math.inf:
                raise InputError(
                    f"{self._where}: its states are no orbit of the Earth; give them in km and km/s"
                )
            if fit.worst_km > WORST_KM:
                raise InputError(
                    f"{self._where}: the best SGP4 elements miss its states by {fit.worst_km:,.0f} km soon after "
                    f"{fit.elements.epoch:%Y-%m-%dT%H:%M}, and {WORST_KM} are allowed; "
                    "if it has a manoeuvre, begin a new segment there"
                )
            if fit.from_s <= max(from_s, times_s[first]):
                yield from_s, fit.elements
                return
            yield fit.from_s, fit.elements


def _from_kvn(text: str) -> Iterator[_Segment]:
    for part in text.split("META_START")[1:]:
        head, _, body = part.partition("META_STOP")
        lines = body.partition("COVARIANCE_START")[0].splitlines()
        metadata = {
            key.strip(): value.strip()
            for key, _, value in (line.partition("=") for line in head.splitlines())
        }
        yield _Segment(
            metadata, [line.split()[: len(_COLUMNS)] for line in lines if re.match(r"\s*\d", line)]
        )


def _from_xml(text: str, place: str) -> Iterator[_Segment]:
    try:
        root = ElementTree.fromstring(text.lstrip())
    except (ElementTree.ParseError, ValueError) as error:
        raise InputError(f"{place}: not valid XML: {error}") from None
    for segment in root.iterfind(".//{*}segment"):
        leaves, states = segment.iterfind("{*}metadata/*"), segment.iterfind(".//{*}stateVector")
        yield _Segment(
            {leaf.tag.rpartition("}")[2]: (leaf.text or "").strip() for leaf in leaves},
            [[state.findtext("{*}" + column, "").strip() for column in _COLUMNS] for state in states],
        )


def _satellite(segment: _Segment, fleet: Fleet, where: str) -> str | None:
    """Return the satellite that a segment is about, or None if it names an object that is not in the fleet."""
    given = [segment.metadata.get(key) or None for key in ("OBJECT_NAME", "OBJECT_ID")]
    names = [one.name for one in fleet.satellites if one.name in given or one.title in given]
    if len(names) > 1 or not (names or given[0]):
        raise _misnamed(where, given[0], len(names), fleet)
    return names[0] if names else None


def _misnamed(where: str, given: str | None, count: int, fleet: Fleet) -> InputError:
    return InputError(
        f"{where}: `OBJECT_NAME` is {shown(given)}, which names {count} satellites of the fleet; "
        f"give one satellite's name, such as {fleet.names[0]}, or its title"
    )


def _states(segment: _Segment, where: str) -> tuple[list[datetime], Floats]:
    """Return the times of a segment's states, and the position and the velocity of each."""
    for key, wanted in (("CENTER_NAME", "EARTH"), ("TIME_SYSTEM", "UTC")):
        if (given := segment.metadata.get(key, "")).upper() != wanted:
            raise InputError(f"{where}: `{key}` is {shown(given)}; export the ephemeris with {wanted}")
    times = [read_epoch(row[0], where) for row in segment.rows]
    try:
        states = np.array([row[1:] for row in segment.rows], np.float64).reshape(len(times), 2, 3)
        if not (times and np.isfinite(states).all()) or times != sorted(times):
            raise ValueError
    except ValueError:
        raise InputError(
            f"{where}: each state must be a time and six numbers, in order of time; copy the file again"
        ) from None
    return times, states


def _in_teme(segment: _Segment, times: list[datetime], states: Floats, where: str) -> Floats:
    frame = segment.metadata.get("REF_FRAME", "").upper()
    if frame == "TEME":
        return states
    if frame in _INERTIAL:
        turns = TEME.rotation_at(load.timescale(builtin=True).from_datetimes(times))
        return np.asarray(np.einsum("ijt,tvj->tvi", turns, states))
    if frame.startswith("ITRF"):
        states[:, 1] += np.cross((0, 0, _EARTH_RAD_PER_S), states[:, 0])
        return earth_fixed(states, np.array([days_since_j2000(time) for time in times]), backwards=True)
    raise InputError(
        f"{where}: `REF_FRAME` is {shown(frame)}; export the ephemeris in EME2000, GCRF, ITRF or TEME"
    )
