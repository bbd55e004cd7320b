"""Reads an Orbit Ephemeris Message (CCSDS 502.0-B), in KVN or XML, and fits SGP4 elements to each object in it.

Overfly propagates by SGP4 alone. So it takes the elements that come nearest to the positions, in the least-squares
sense. A manoeuvre begins a new segment, so each is fitted by itself, and holds until the next one begins.

A segment is fitted whole, so that the same file gives the same elements whenever it is handed in. Of one that is longer
than two days, the two of its own days are taken in the first of which it is to begin.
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

from overfly.model.element_file import read_epoch
from overfly.model.errors import InputError
from overfly.model.fields import shown
from overfly.model.fleet import Elements, Fleet
from overfly.orbits.earth import days_since_j2000, earth_fixed
from overfly.orbits.ephemeris import Propagator
from overfly.orbits.kernel import Floats

_FIT_S = 86_400
_SHORTEST_S = 3600
_MOST_SAMPLES, _FEWEST_SAMPLES = 300, 8
_WORST_KM = 5
_ROUNDS = 12
_STEP = 1e-7
_MU_KM3_S2 = 398_600.8
_EARTH_RAD_PER_S = 7.2921159e-5
_INERTIAL = ("EME2000", "GCRF", "ICRF")
"""These differ by about a metre in low orbit."""
_COLUMNS = ("EPOCH", "X", "Y", "Z", "X_DOT", "Y_DOT", "Z_DOT")


class _Segment(NamedTuple):
    metadata: dict[str, str]
    rows: list[list[str]]
    """Each has the `_COLUMNS`, as text."""


def is_oem(text: str) -> bool:
    return "CCSDS_OEM_VERS" in text


def fit_oem(text: str, place: str, fleet: Fleet, from_s: float) -> dict[float, list[Elements]]:
    """Return elements for each segment that holds at `from_s` or later, by the time from which they hold."""
    arcs: dict[str, list[_Arc]] = {}
    for number, segment in enumerate(
        _from_xml(text, place) if text.lstrip()[0] == "<" else _from_kvn(text), 1
    ):
        where = f"{place}, segment {number}"
        arcs.setdefault(_satellite(segment, fleet, where), []).append(_Arc(segment, fleet, where))
    if not arcs:
        raise InputError(f"{place}: no segment has any states; copy the file again")
    fitted: dict[float, list[Elements]] = {}
    for name, own in arcs.items():
        own.sort(key=lambda arc: arc.start_s)
        for arc, until_s in zip(own, (*(later.start_s for later in own[1:]), math.inf), strict=True):
            begins_s = max(from_s, arc.start_s)
            if begins_s < until_s and (elements := arc.fit(name, begins_s, until_s)):
                fitted.setdefault(begins_s, []).append(elements)
    return fitted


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

    def fit(self, name: str, from_s: float, until_s: float) -> Elements | None:
        """Return the elements for a span. A short one with few states, such as a burn, is left to the orbit before it.

        The last segment's elements hold beyond its states, so it needs an hour of them.
        """
        times_s, is_last = self._times_s, until_s == math.inf
        first_s = min(from_s, until_s - _SHORTEST_S)
        rows = np.flatnonzero((first_s <= times_s) & (times_s <= min(until_s, from_s + _FIT_S)))
        if len(rows) < _FEWEST_SAMPLES and until_s - from_s < _SHORTEST_S:
            return None
        if len(rows) < _FEWEST_SAMPLES or (is_last and np.ptp(times_s[rows]) < _SHORTEST_S):
            raise InputError(
                f"{self._where}: satellite {name} needs an hour of states, and at least {_FEWEST_SAMPLES}, in the day "
                f"from {from_s:.0f} s; give a later ephemeris"
            )
        end_s = min(until_s, times_s[-1])
        day = max(0, min((from_s - self.start_s) // _FIT_S, math.ceil((end_s - self.start_s) / _FIT_S) - 2))
        day_s = self.start_s + day * _FIT_S
        rows = np.flatnonzero(
            (min(day_s, until_s - _SHORTEST_S) <= times_s) & (times_s <= min(until_s, day_s + 2 * _FIT_S))
        )
        rows = rows[:: len(rows) // _MOST_SAMPLES + 1]
        teme = _in_teme(self._segment, [self._times[row] for row in rows], self._states[rows], self._where)
        return _fit(self._fleet, name, self._times[rows[0]], times_s[rows], teme, self._where)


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


def _satellite(segment: _Segment, fleet: Fleet, where: str) -> str:
    given = [segment.metadata.get(key) or None for key in ("OBJECT_NAME", "OBJECT_ID")]
    names = [one.name for one in fleet.satellites if one.name in given or one.title in given]
    if len(names) != 1:
        raise InputError(
            f"{where}: `OBJECT_NAME` is {shown(given[0])}, which names {len(names)} satellites of the fleet; "
            f"give one satellite's name, such as {fleet.names[0]}, or its title"
        )
    return names[0]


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


def _fit(fleet: Fleet, name: str, epoch: datetime, times_s: Floats, teme: Floats, where: str) -> Elements:
    """Improve the osculating elements by Gauss and Newton's method, in a form that suits circular orbits too."""

    def elements_of(values: Floats) -> Elements:
        inclination, node, longitude, rev_per_day, e_cos, e_sin, bstar = values.tolist()
        perigee = math.atan2(e_sin, e_cos)
        node_deg, anomaly_deg, perigee_deg = (
            math.degrees(a) % 360 for a in (node, longitude - perigee, perigee)
        )
        shape = rev_per_day, math.hypot(e_cos, e_sin), perigee_deg, bstar
        return Elements(name, epoch, math.degrees(inclination), node_deg, anomaly_deg, *shape)

    wanted_km = earth_fixed(teme[:, :1], days_since_j2000(fleet.epoch) + times_s / 86400)
    values = _osculating(*teme[0])
    step: Floats = np.zeros(7)
    for _ in range(_ROUNDS):
        values = values + step
        tried = [elements_of(row) for row in values + _STEP * np.eye(8, 7, -1)]
        km = Propagator(fleet, tried).positions_km(times_s)
        if not np.isfinite(km).all():
            raise InputError(f"{where}: its states are no orbit of the Earth; give them in km and km/s")
        off_km = wanted_km - km[:, :1]
        slopes = ((km[:, 1:] - km[:, :1]) / _STEP).transpose(0, 2, 1).reshape(-1, 7)
        step = np.linalg.lstsq(slopes, off_km.ravel(), rcond=1e-7)[0].astype(np.float64)
    if (worst_km := np.linalg.norm(off_km, axis=-1).max()) > _WORST_KM:
        raise InputError(
            f"{where}: the best SGP4 elements miss its states by {worst_km:,.0f} km, and {_WORST_KM} are allowed; "
            "if it has a manoeuvre, begin a new segment there"
        )
    return elements_of(values)


@np.errstate(all="ignore")
def _osculating(km: Floats, km_s: Floats) -> Floats:
    normal = np.cross(km, km_s)
    towards_perigee = np.cross(km_s, normal) / _MU_KM3_S2 - km / np.linalg.norm(km)
    normal = normal / np.linalg.norm(normal)
    node = np.arctan2(normal[0], -normal[1])
    first_axis = np.array((np.cos(node), np.sin(node), 0))
    axes = np.array((first_axis, np.cross(normal, first_axis)))
    rev_per_day = (
        np.sqrt(_MU_KM3_S2 * (2 / np.linalg.norm(km) - km_s @ km_s / _MU_KM3_S2) ** 3) * 86400 / math.tau
    )
    (e_cos, e_sin), latitude = axes @ towards_perigee, np.arctan2(*(axes @ km)[::-1])
    longitude = latitude - 2 * (e_cos * np.sin(latitude) - e_sin * np.cos(latitude))
    return np.array((np.arccos(normal[2]), node, longitude, rev_per_day, e_cos, e_sin, 0))
