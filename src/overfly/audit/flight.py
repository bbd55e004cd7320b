"""Checks the flight limits, where a fleet has them: the time to turn between captures, and the batteries' reserves.

A capture or a step that was abandoned or killed counts for as long as it ran. A step that was suspended by a
pause is counted from its start to its end, which is the stricter reading of the rules. The captures of one exposure
count once, by its aim.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from overfly.audit.context import Audit
from overfly.audit.events import Abandoned, Captured, Computed, Drawing
from overfly.audit.figures import Figures
from overfly.audit.geometry import SPHERE_KM, Floats, Orbits, angle_deg, ground_points
from overfly.audit.job_log import JobLog
from overfly.audit.outages import KILLS
from overfly.audit.verdict import Rule
from overfly.model.fleets.fleet import Camera, Power
from overfly.model.jobs.job import Step

_ROUNDING_S = 0.01
"""Both ends of a turn are read from one clock, so they differ from the truth only by how the log rounds them."""
_ROUNDING_WH = 0.01
_SAMPLE_S = 20
"""The time between the positions from which the edges of the shadow are interpolated."""


class _Capture(NamedTuple):
    event: Captured
    step: Step


class _Load(NamedTuple):
    start_s: float
    end_s: float
    watts: float


FlightWork = _Capture | Computed | Abandoned


def flight_work(audit: Audit, log: JobLog) -> list[FlightWork]:
    """Return the job's captures and steps for `check_flight`, if the fleet has any limits."""
    if not (_ever_turns(audit) or audit.fleet.power):
        return []
    steps = log.job.step if log.job else {}
    captures = (_Capture(e, steps[e.step]) for e in log.all(Captured) if e.step in steps)
    return [*captures, *log.all(Computed), *log.all(Abandoned), *_killed(audit, log)]


def _killed(audit: Audit, log: JobLog) -> list[Abandoned]:
    """Return the job's work that a kill has ended, of which the node could log only the beginning."""
    endings: list[Captured | Computed | Abandoned] = [
        *log.all(Captured),
        *log.all(Computed),
        *log.all(Abandoned),
    ]
    ended = {(e.node, round(e.start, 3)) for e in endings}
    last_grants = {(e.node, round(e.start, 3)): e for e in log.all(Drawing)}
    return [
        Abandoned(e.t, e.node, e.job, e.start, max(e.start, kills[0].begin_s), e.is_capture)
        for run, e in last_grants.items()
        if run not in ended and (kills := audit.outages.during(e.node, e.t, e.end, KILLS))
    ]


def check_flight(audit: Audit, work: Sequence[FlightWork]) -> Figures:
    fleet, orbits, figures = audit.fleet, audit.orbits, Figures()
    captures: defaultdict[str, list[_Capture]] = defaultdict(list)
    steps: defaultdict[str, list[Computed | Abandoned]] = defaultdict(list)
    shared: set[tuple[str, float]] = set()
    for done in work:
        if isinstance(done, Computed | Abandoned):
            steps[done.node].append(done)
        elif (event := done.event).aim is None or (event.node, event.start) not in shared:
            shared.update([(event.node, event.start)] if event.aim else ())
            captures[event.node].append(done)
    if _ever_turns(audit):
        spare_s = [_check_turns(audit, orbits, s.name, captures[s.name]) for s in fleet.satellites]
        figures["turn_least_spare_s"] = _least(spare_s)
    if fleet.power:
        loads = _loads(audit, captures, steps)
        end_s = max((load.end_s for own in loads.values() for load in own), default=0)
        spare_wh = [_check_battery(audit, orbits, s.name, loads[s.name], end_s) for s in fleet.satellites]
        figures["battery_least_spare_wh"] = _least(spare_wh)
    return figures


def _ever_turns(audit: Audit) -> bool:
    return bool(audit.fleet.first.longest_turn_s) or any(version.nodes for version in audit.record.versions)


def _camera(audit: Audit, event: Captured) -> Camera:
    return audit.hardware(event.node, event.start).camera or Camera(0, 0)


def _least(values: list[float]) -> float | None:
    return least if (least := min(values)) < np.inf else None


def _check_turns(audit: Audit, orbits: Orbits, satellite: str, captures: list[_Capture]) -> float:
    """Check each turn of one satellite, and return the least time that any had to spare."""
    captures.sort(key=lambda capture: capture.event.start)
    cameras = [_camera(audit, event) for event, _ in captures]
    if not any(camera.longest_turn_s for camera in cameras[1:]):
        return np.inf
    capture_s, settle_s, deg_per_s = np.array(
        [(c.capture_s, c.settle_s, c.slew_deg_per_s) for c in cameras]
    ).T
    start_s, lat, lon = np.array(
        [(event.start, *(event.aim or (step.lat, step.lon))) for event, step in captures]
    ).T
    node, targets = np.full(len(captures), audit.fleet.index[satellite]), ground_points(lat, lon)[0]
    end_s = start_s + capture_s
    first, last = (orbits.inertial(targets - orbits.positions(node, t), t) for t in (start_s, end_s))
    turns_deg, gaps_s = angle_deg(last[:-1], first[1:]), start_s[1:] - end_s[:-1]
    needs_s = settle_s[1:] + turns_deg / deg_per_s[1:]
    for (before, after), turn_deg, gap_s, need_s in zip(
        pairwise(captures), turns_deg, gaps_s, needs_s, strict=True
    ):
        if gap_s < need_s - _ROUNDING_S:
            audit.flag(
                Rule.SLEW,
                f"{satellite} has {gap_s:.2f} s from {before.event.output} of job {before.event.job} to "
                f"{after.event.output} of job {after.event.job} at {after.event.start:.1f} s, "
                f"but needs {need_s:.2f} s to turn {turn_deg:.1f}° and settle",
            )
    return float(np.fmin.reduce(gaps_s - needs_s, initial=np.inf))


def _loads(
    audit: Audit, captures: dict[str, list[_Capture]], steps: dict[str, list[Computed | Abandoned]]
) -> defaultdict[str, list[_Load]]:
    """Return all that each satellite's battery pays for, besides the bus."""
    nodes, loads = audit.fleet.capabilities, defaultdict[str, list[_Load]](list)
    pointed = [(name, contact) for contact in audit.record.contacts for name in (contact.a, contact.b)]
    for name, contact in (*pointed, *((contact.a, contact) for contact in audit.record.unanswered)):
        if name in nodes and (power := nodes[name].power):
            watts = power.downlink_w if contact.b in audit.stations else power.crosslink_w
            loads[name].append(_Load(contact.start_s, contact.end_s, watts))
    for name, node in nodes.items():
        if power := node.power:
            loads[name] += (
                _Load(e.start, e.start + _camera(audit, e).capture_s, power.capture_w)
                for e, _ in captures.get(name, ())
            )
            loads[name] += (_load_of(step, power) for step in steps.get(name, ()))
    return loads


def _load_of(work: Computed | Abandoned, power: Power) -> _Load:
    if isinstance(work, Computed):
        return _Load(work.start, work.t, power.compute_w)
    return _Load(work.start, work.end, power.capture_w if work.is_capture else power.compute_w)


def _check_battery(audit: Audit, orbits: Orbits, satellite: str, loads: list[_Load], end_s: float) -> float:
    """Follow one battery until `end_s`, and return the least that it held above its reserve."""
    power: Power | None = audit.fleet.capabilities[satellite].power
    if power is None or end_s <= 0:
        return np.inf
    lit_s = _sunlit(orbits, audit.fleet.index[satellite], end_s)
    gains = [_Load(from_s, until_s, -power.array_w) for from_s, until_s in lit_s]
    start_s, until_s, watts = np.array([_Load(0, end_s, power.bus_w), *gains, *loads]).T
    times_s = np.concatenate((start_s, until_s)).clip(0)
    order = np.argsort(times_s, kind="stable")
    times_s, net_w = times_s[order], np.cumsum(np.concatenate((watts, -watts))[order])
    used_wh = np.concatenate(([0], np.cumsum(net_w[:-1] * np.diff(times_s)))) / 3600
    # A full battery takes no more, so it lacks what has been used since the least that was used so far.
    charge_wh = power.battery_wh - (used_wh - np.minimum.accumulate(used_wh))
    lowest = int(charge_wh.argmin())
    if charge_wh[lowest] < power.reserve_wh - _ROUNDING_WH:
        audit.flag(
            Rule.POWER,
            f"{satellite} has {charge_wh[lowest]:.2f} Wh at {times_s[lowest]:.1f} s, "
            f"under its reserve of {power.reserve_wh:g}",
        )
    return float(charge_wh[lowest] - power.reserve_wh)


def _sunlit(orbits: Orbits, satellite: int, end_s: float) -> Floats:
    """Return rows of the start and end of each span outside the Earth's shadow. A decayed satellite counts as lit."""
    times_s = np.linspace(0, end_s, int(end_s // _SAMPLE_S) + 2)
    position, sun = orbits.positions(np.full(len(times_s), satellite), times_s), orbits.sun(times_s)
    behind_km = np.minimum((position * sun).sum(axis=1), 0)
    # This is the distance from the shadow's axis behind the Earth, and from the Earth's centre in front of it.
    clear_km = np.nan_to_num(np.linalg.norm(position - behind_km[:, None] * sun, axis=1) - SPHERE_KM, nan=1.0)
    is_lit = clear_km >= 0
    edge = np.flatnonzero(is_lit[1:] != is_lit[:-1])
    edges_s = times_s[edge] + np.diff(times_s)[edge] * clear_km[edge] / (clear_km[edge] - clear_km[edge + 1])
    return np.concatenate((times_s[:1][is_lit[:1]], edges_s, times_s[-1:][is_lit[-1:]])).reshape(-1, 2)
