"""Checks that each capture and step ran as its job describes: in full, with its inputs present, and on a
camera or a processor that was free.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Captured, Computed, Kept, Ordered, Output, Stored
from overfly.audit.geometry import angle_deg, ground_points, samples
from overfly.audit.holdings import Traces, piece_named
from overfly.audit.job_log import JobLog
from overfly.audit.outages import KILLS, STOPS
from overfly.audit.tolerance import SKEW_S
from overfly.audit.verdict import Rule
from overfly.model.fleets.fleet import Camera
from overfly.model.jobs.job import CAPTURE, PRODUCT, Job, Step

_SUN_MODEL_DEG = 0.05
"""The tolerance on the Sun's elevation. Two correct formulas for the Sun's position differ by less than this."""
_SAMPLE_S = 10
_TILE_KM = 20.7
_AIM_KM = 0.001
_LAST_LIGHT_S = 2 * 3600 + 600
"""A job may wait for the next morning if it has two hours of daylight left. The rest allows for the Sun's model."""


class Run(NamedTuple):
    """One use of a camera or a processor."""

    start_s: float
    end_s: float
    event: Captured | Computed
    capture: Step | None = None


class _Capture(NamedTuple):
    event: Captured
    step: Step
    camera: Camera


class Executions:
    """Checks the captures and processing steps of one job at a time, and collects their `runs` for `check_runs`."""

    def __init__(self, audit: Audit) -> None:
        self._audit = audit
        self.runs: list[Run] = []

    def add(self, log: JobLog, job: Job, sizes_mb: dict[str, float], traces: Traces) -> None:
        check_start(self._audit, log, job)
        commanded_s = {command.node: command.t for command in reversed(log.all(Ordered))}
        for event in log.all(Captured) + log.all(Computed):
            step = job.step[event.step]
            rule = Rule.CAPTURE if isinstance(event, Captured) else Rule.STEP
            if log.made[event.output] is not event:
                wrong: str | None = f"repeats the attempt of {log.made[event.output].t:.1f} s"
            elif isinstance(event, Captured) and event.node in self._audit.stations:
                wrong = "is not in orbit"
            elif isinstance(event, Computed) and step.op == PRODUCT:
                wrong = None  # It needs neither time nor a processor: see `inputs.py`.
            elif isinstance(event, Computed) and not self._audit.processors(event.node):
                wrong = "is on a node that has no processor"
            elif isinstance(event, Captured) != (step.op == CAPTURE):
                wrong = f"is the wrong kind of event for a {step.op}"
            elif isinstance(event, Captured):
                wrong = self._capture(event, step, log, commanded_s.get(event.node))
            else:
                wrong = self._step(
                    event, step, self._audit.step_s(job, step, sizes_mb, event.node, event.start), traces
                )
            if wrong:
                self._audit.flag(rule, f"{_named(event)} {wrong}")
        for stored in log.all(Stored):
            if stored.source is None:
                made = log.made.get(stored.output)
                if not made or made.node != stored.node or made.t > stored.t + self._audit.tolerance.store_s:
                    self._audit.flag(Rule.STEP, f"{piece_named(stored)} has no `from` and was not made there")
        for kept in log.all(Kept):
            if kept.output not in log.made:
                self._audit.flag(Rule.STEP, f"{piece_named(kept)} is of an output that nothing made")

    def _capture(self, event: Captured, step: Step, log: JobLog, commanded_s: float | None) -> str | None:
        """Return what is wrong with a capture, or None. Its geometry is checked later."""
        if (camera := self._audit.hardware(event.node, event.start).camera) is None:
            return "is on a satellite without a camera"
        end_s = event.start + camera.capture_s
        self.runs.append(Run(event.start, end_s, event, step))
        if event.t < end_s - SKEW_S:
            return f"is shorter than {end_s - event.start:g} s"
        if commanded_s is None or event.start < commanded_s - SKEW_S:
            return "starts before a command has reached that satellite"
        if event.start < log.start_s - SKEW_S:
            return f"starts before its job does, at {log.start_s:.1f} s"
        from_s, until_s = step.window_s(self._audit.fleet.epoch)
        if event.start < from_s - SKEW_S or end_s > until_s + SKEW_S:
            return f"is not within its window, from {from_s:.1f} to {until_s:.1f} s"
        for outage in self._audit.outages.during(event.node, event.start + SKEW_S, end_s - SKEW_S, STOPS):
            return f"was spoiled by {outage}"
        return None

    def _step(self, event: Computed, step: Step, takes_s: float, traces: Traces) -> str | None:
        """Return what is wrong with a processing step that takes `takes_s`, or None."""
        audit = self._audit
        paused_s = audit.outages.seconds(event.node, event.start, event.t, ("pause",))
        # The event can come late on a busy host, so the processor counts as free when the work was done.
        end_s = event.start + takes_s
        if audit.outages.during(event.node, event.start, end_s - SKEW_S, ("pause",)):
            end_s = min(end_s + paused_s, event.t)
        self.runs.append(Run(event.start, end_s, event))
        if event.t - event.start - paused_s < takes_s - SKEW_S * (2 if paused_s else 1):
            return f"takes {takes_s:.1f} s, but ran for {event.t - event.start - paused_s:.1f}"
        for outage in audit.outages.during(event.node, event.start + SKEW_S, event.t - SKEW_S, KILLS):
            return f"runs through {outage}"
        if set(event.inputs) != set(step.inputs):
            return f"reads {sorted(event.inputs)}, but the job says {sorted(step.inputs)}"
        by_s, until_s = event.start + audit.tolerance.store_s, min(end_s, event.t) - SKEW_S
        for source in map(Output._make, event.inputs.items()):
            if source not in traces:
                return f"reads {source}, which nothing made"
            for part in traces[source].parts:
                for holding in part.holdings:
                    if holding.node == event.node and holding.from_s <= by_s and holding.until_s >= until_s:
                        break
                else:
                    return f"reads {source}, but {part} is not in its store throughout"
        return None


def check_runs(audit: Audit, runs: Iterable[Run]) -> None:
    """Check, across jobs, that no camera or processor did too much at once, and that each capture saw its target."""
    captures: list[_Capture] = []
    exposures: defaultdict[tuple[str, float], list[Captured]] = defaultdict(list)
    by_unit: defaultdict[tuple[str, Rule], list[Run]] = defaultdict(list)
    for run in runs:
        if isinstance(event := run.event, Computed):
            by_unit[event.node, Rule.STEP].append(run)
            continue
        camera = audit.hardware(event.node, event.start).camera
        assert run.capture and camera
        captures.append(_Capture(event, run.capture, camera))
        if not (others := exposures[event.node, event.start] if event.aim else []):
            by_unit[event.node, Rule.CAPTURE].append(run)
        elif others[0].aim != event.aim:
            wrong = f"is of one exposure with {_named(others[0])}, but has another aim"
            audit.flag(Rule.CAPTURE, f"{_named(event)} {wrong}")
        elif any(other.job == event.job for other in others):
            audit.flag(Rule.CAPTURE, f"{_named(event)} is its job's second capture of one exposure")
        others.append(event)
    for (node, rule), own in by_unit.items():
        _check_overlaps(audit, rule, own, audit.processors(node) if rule is Rule.STEP else 1)
    if captures:
        _check_geometry(audit, captures)


def _check_overlaps(audit: Audit, rule: Rule, runs: list[Run], most: int) -> None:
    running: list[Run] = []
    for run in sorted(runs, key=lambda run: run.start_s):
        running = [earlier for earlier in running if run.start_s < earlier.end_s - SKEW_S]
        if len(running) >= most:
            others = " and ".join(_named(earlier.event) for earlier in running[-most:])
            audit.flag(rule, f"{_named(run.event)} overlaps {others}")
        running.append(run)


def _check_geometry(audit: Audit, captures: list[_Capture]) -> None:
    fleet, orbits = audit.fleet, audit.orbits
    satellite = np.array([fleet.index[event.node] for event, *_ in captures])
    start_s, lat, lon = np.array([(event.start, step.lat, step.lon) for event, step, _ in captures]).T
    capture_s = np.array([camera.capture_s for *_, camera in captures])
    slack_s = np.minimum(SKEW_S, capture_s / 2)
    capture, time_s, first = samples(start_s + slack_s, start_s + capture_s - slack_s, _SAMPLE_S)
    target, up = ground_points(lat[capture], lon[capture])
    position = orbits.positions(satellite[capture], time_s)
    off_nadir_deg = np.maximum.reduceat(angle_deg(target - position, -position), first)
    zenith_deg = np.maximum.reduceat(angle_deg(position - target, up), first)
    sun_deg = np.minimum.reduceat(90 - angle_deg(orbits.sun(time_s), up), first)
    aims = np.array([event.aim or (step.lat, step.lon) for event, step, _ in captures])
    beside_km = np.linalg.norm(ground_points(*aims.T)[0] - ground_points(lat, lon)[0], axis=1)
    for i, (event, step, camera) in enumerate(captures):
        if not beside_km[i] <= (camera.frame_km - _TILE_KM) / 2 + _AIM_KM:
            wrong = f"lies {beside_km[i]:.2f} km from its aim, outside a frame of {camera.frame_km:g} km"
        elif step.satellite not in ("", event.node):
            wrong = f"was to be taken by {step.satellite}"
        elif not zenith_deg[i] < 90:
            wrong = "has its target on the far side of the Earth"
        elif off_nadir_deg[i] > camera.max_off_nadir_deg:
            wrong = f"looks {off_nadir_deg[i]:.2f}° off nadir, over {camera.max_off_nadir_deg:g}"
        elif off_nadir_deg[i] > (step.max_off_nadir_deg or 90):
            wrong = f"looks {off_nadir_deg[i]:.2f}° off nadir, over its own {step.max_off_nadir_deg:g}"
        elif (least := step.min_sun_elevation_deg) is not None and sun_deg[i] < least - _SUN_MODEL_DEG:
            wrong = f"has the Sun at {sun_deg[i]:.2f}°, under {least:g}"
        else:
            continue
        audit.flag(Rule.CAPTURE, f"{_named(event)} {wrong}")


def _named(event: Captured | Computed) -> str:
    return f"job {event.job}: {event.output} on {event.node} ({event.start:.1f} to {event.t:.1f} s)"


def check_start(audit: Audit, log: JobLog, job: Job) -> None:
    """Flag a job whose start, and so its deadline, was put off past a time that allowed one of its captures.

    Only the time from the try that was admitted counts, since ground control may not have heard the earlier ones.
    If all captures need daylight, no time counts whose deadline would pass before the last of them has any.
    """
    if log.start_s <= log.submitted_s + job.not_before_s + audit.tolerance.act_s:
        return None
    booked_s = log.all(Booked)[0].t
    asked_s = max((call.sent for call in log.submits if call.sent <= booked_s), default=log.submitted_s)
    earliest_s = asked_s + job.not_before_s
    fleet, step_s = audit.fleet, 60
    time_s = np.arange(earliest_s, log.start_s + job.deadline_s, step_s)
    allowed = []
    for step in (step for step in job.steps if step.op == CAPTURE):
        from_s, until_s = step.window_s(fleet.epoch)
        _, up = ground_points(np.full(len(time_s), step.lat), np.full(len(time_s), step.lon))
        least_deg = -90 if step.min_sun_elevation_deg is None else step.min_sun_elevation_deg + _SUN_MODEL_DEG
        is_lit = 90 - angle_deg(audit.orbits.sun(time_s), up) >= least_deg
        allowed.append((step, from_s, time_s[is_lit & (from_s <= time_s) & (time_s <= until_s)]))
    if all(step.min_sun_elevation_deg is not None for step, _, _ in allowed):
        firsts_s = (times_s.min(initial=log.start_s + job.deadline_s) for _, _, times_s in allowed)
        earliest_s = max([earliest_s, *(first_s - job.deadline_s for first_s in firsts_s)])
    # The last daylight of the day of the order may be passed over, and so may that at the opening of a window.
    for step, from_s, times_s in allowed:
        allowed_s = times_s[times_s < log.start_s - step_s]
        if (allowed_s > max(from_s, earliest_s) + _LAST_LIGHT_S).any():
            return audit.flag(
                Rule.LATE,
                f"job {log.key}: starts at {log.start_s:.1f} s, but {step.id} was possible at {allowed_s[0]:.1f} s",
            )
