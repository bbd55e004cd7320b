"""Puts off the start of a patient job where cameras are in demand, so that it leaves the next overflights to others.

A job is *patient* if it is routine and its deadline is many hours away. It starts at the first run of overflights whose
cameras are nearly idle, or else at the run that is least reserved. So an idle fleet serves it at once, and a batch over
one region spreads evenly over the hours that it has, instead of filling the next few.

The last overflights before the deadline are kept for its repairs. A job with a limit on cloud is never put off, since
it chooses its own time, and needs the rest for further looks.
"""

import numpy as np
from msgspec.structs import replace

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.plan import PlanRequest
from overfly.orbits.sky import Sky
from overfly.planning.problem.horizon import HORIZON_S
from overfly.planning.problem.own_time import is_patient
from overfly.resources.kinds import CAMERA
from overfly.resources.ledger import Ledger

_RUN = 8
"""Demand is measured over this many overflights in a row, which is about as many as one job chooses from."""


class Patience:
    def __init__(self, fleet: Fleet, sky: Sky, ledger: Ledger) -> None:
        self._policy, self._sky, self._ledger = fleet.policy.patience, sky, ledger

    def put_off(self, request: PlanRequest) -> PlanRequest | None:
        """Return the request for a whole job with a later start, or None if the job should start at once."""
        job, policy = request.job, self._policy
        if request.progress or job.product_steps or not is_patient(job, policy):
            return None
        first, *others = (step for step in job.steps if step.op == CAPTURE)
        # The first capture stands for all. One with other times might lose its last chance by the wait.
        times = {
            (step.window, step.min_sun_elevation_deg, step.max_cloud_percent) for step in (first, *others)
        }
        if len(times) > 1 or first.max_cloud_percent is not None:
            return None
        until_s = min(request.due_s, request.start_s + HORIZON_S) - policy.margin_s
        (windows,) = self._sky.access_windows_of([first], max(request.now_s, request.start_s), until_s)
        order = np.argsort(windows.start_s, kind="stable")
        order = order[: int(len(order) * (1 - policy.kept_share))]
        if len(order) <= _RUN:
            return None
        start_s, end_s = (column[order].astype(np.int64) for column in (windows.start_s, windows.end_s))
        cameras = self._ledger.resources.first[CAMERA, windows.satellite[order]]
        reserved_s, offered_s = (
            np.convolve(seconds, np.ones(_RUN), "valid")
            for seconds in (self._ledger.reserved_s(cameras, start_s, end_s), end_s - start_s + 1)
        )
        if not (best := int(np.maximum(reserved_s / offered_s, policy.calm_share).argmin())):
            return None
        wait_s = float(start_s[best]) - request.start_s
        return replace(
            request,
            job=replace(job, deadline_s=job.deadline_s - wait_s),
            start_s=request.start_s + wait_s,
            due_s=request.due_s - policy.margin_s,
            aim="make_way",
        )
