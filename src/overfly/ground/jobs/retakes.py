"""Decides what becomes of the tiles that the mask on board has found too cloudy.

Such a capture is a cloudy *look*. The mask yields no output for it, so it cannot reach a product by any way, and its
tile is captured again for as long as that can be delivered by the deadline. After that the job fails, or, if its order
allows, it *settles* for the tile's clearest look that still exists. The mask then runs on that without a limit.

A look that the job may settle for cannot be taken again, so its satellite saves it with a spare copy. A tile keeps its
two clearest looks, and the others are superseded once the clearest is saved.

The tiles that were settled for are saved with each plan, so a new leader knows them. A few looks of each tile are
saved whether or not a plan follows them, but not all, since a job can have thousands.
"""

import math
from collections.abc import Collection

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.attempts import Attempts
from overfly.ground.jobs.failures import TooCloudy
from overfly.ground.jobs.revival import without_outline
from overfly.ground.records.schema import LiveJob, Look
from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.plan import Output, Plan, Task

_KEPT = 2
"""How many looks of a tile are kept in orbit."""


class Retakes:
    """One job's cloudy looks, from its record and from the telemetry that has come since."""

    def __init__(self, state: FleetState, telemetry: JobTelemetry, attempts: Attempts, live: LiveJob) -> None:
        self._state, self._telemetry, self._attempts = state, telemetry, attempts
        self._looks: dict[str, dict[Output, Look]] = {}
        """The looks of each tile."""
        self._inherited = {look.capture.output for look in live.looks if look.holders}
        """The looks that the last leader knew of, and had not given up for lost."""
        for look in live.looks:
            self._looks.setdefault(look.capture.output.step, {})[look.capture.output] = look
            telemetry.cloudy[look.capture.output] = look.cloud_percent
            if all(task.output != look.capture.output for task in live.plan.tasks):
                telemetry.called_off.add(look.capture.output)

    def reported(self, cloudy: Collection[tuple[Output, float]], plan: Plan) -> None:
        """Take in a satellite's verdicts. One may come after a repair has replaced its capture."""
        for output, percent in cloudy:
            known = self._looks.get(output.step, {})
            if output not in known:
                planned = (task for task in plan.tasks if task.output == output)
                if capture := next(planned, None) or self._attempts.revival.task(output):
                    look = Look(without_outline(capture), percent, _count(known.values()) + 1)
                    self._looks.setdefault(output.step, {})[output] = look

    def cloudy_s(self) -> dict[str, float]:
        """Return when each tile's latest look was taken."""
        return {tile: _latest(looks.values()).capture.start_s for tile, looks in self._looks.items()}

    def to_save(self) -> tuple[Look, ...]:
        """Return the looks for the next leader: each tile's latest, its clearest, and the clearest that may exist."""
        saved: list[Look] = []
        for tile, known in self._looks.items():
            ranked = self._ranked(tile)
            holders = {look: self._holders(look) or int(self._is_awaited(look)) for look in ranked}
            kept = {_latest(known.values()), ranked[0], *[look for look in ranked if holders[look]][:_KEPT]}
            number = _count(ranked)
            saved += (replace(look, holders=holders[look], number=number) for look in ranked if look in kept)
        return tuple(saved)

    def surplus(self, plan: Plan) -> list[Output]:
        """Return the looks that satellites still hold although their tile has enough clearer ones, the best saved."""
        crowded = [tile for tile, looks in self._looks.items() if len(looks) > _KEPT]
        if not crowded:
            return []
        held = self._telemetry.holders.listed()
        chosen, surplus = {task.output for task in plan.tasks}, list[Output]()
        for tile in crowded:
            in_hand = [
                look for look in self._ranked(tile) if look.capture.output in held and self._holders(look)
            ]
            if in_hand and self._holders(in_hand[0]) >= 2:
                surplus += (look.capture.output for look in in_hand[_KEPT:])
        return [output for output in surplus if output not in chosen]

    def too_cloudy(self, live: LiveJob, plan: Plan | None = None) -> set[str]:
        """Return the tiles for which the job's plan, or else `plan`, still counts on a capture that was too cloudy."""
        outputs = (task.output for task in (plan or live.plan).tasks) if self._looks else ()
        return {
            output.step for output in outputs if output in self._looks.get(output.step, ())
        } - live.settled

    def stuck(self, live: LiveJob, missing: Collection[str]) -> frozenset[str]:
        """Return the tiles that have been too cloudy, and have no other capture that is taken or is still to come."""
        return frozenset(self.too_cloudy(live) | (self._looks.keys() & missing) - live.settled)

    def unmet(self, live: LiveJob) -> frozenset[str]:
        """Return the tiles that have been too cloudy, and whose latest capture is not known to have passed the mask."""
        passed = {
            task.inputs[0].step
            for task in live.plan.tasks
            if task.inputs and task.output in self._telemetry.made
        }
        return frozenset(self._looks) - passed - live.settled

    def cloudiest_first(self, tiles: Collection[str]) -> tuple[str, ...]:
        """Return `tiles` in the order of how much each would gain from another capture."""
        best = {
            tile: look.cloud_percent if (look := self._best(tile)) else math.inf for tile in sorted(tiles)
        }
        return tuple(sorted(best, key=lambda tile: -best[tile]))

    def awaits_word(self, tile: str) -> bool:
        """Return whether a look that is clearer than any in hand may be about to be reported."""
        best = self._best(tile)
        clearer = (look for look in self._ranked(tile) if not best or look.cloud_percent < best.cloud_percent)
        return any(map(self._is_awaited, clearer))

    def by_s(self, record: JobRecord, live: LiveJob) -> float:
        """Return by when a plan that captures a tile again must deliver. It leaves time to settle, if the job may."""
        policy = self._state.fleet.policy
        margin_s = (
            policy.cloud.reserve_s if live.job.if_cloudy == "deliver_best" else policy.admission.min_margin_s
        )
        return record.due_s - live.unseen_s - margin_s

    def basis(self, plan: Plan, live: LiveJob, settle: Collection[str], lost: Collection[str]) -> Plan:
        """Return `plan` as a basis for the planner: without its cloudy captures, but with the best for `settle`.

        The tiles in `lost` were settled for a look that has gone since. They get the next best, if there is one.
        """
        captures: dict[str, Task | None] = dict.fromkeys((*self.too_cloudy(live, plan), *settle))
        captures |= {tile: look.capture for tile in (*settle, *lost) if (look := self._best(tile))}
        return self._attempts.revival.with_attempts(plan, captures) if captures else plan

    def settled_by(self, plan: Plan, settle: frozenset[str], record: JobRecord) -> frozenset[str]:
        """Return those of the tiles in `settle` whose limits `plan` may do without.

        The planner captures a tile again if it cannot use the look that it was given. That capture may be cloudier, so
        it keeps its limit for as long as the job is not late.
        """
        outputs = (task.output for task in plan.tasks if task.output.step in settle)
        retaken = {o.step for o in outputs if o not in self._looks[o.step] and self._best(o.step)}
        return settle if self._state.now_s > record.due_s else settle - retaken

    def failure(self, live: LiveJob, tiles: Collection[str]) -> TooCloudy:
        """Return why the job fails, now that these cloudy tiles cannot be captured again."""
        tile, may_settle = min(tiles), live.job.if_cloudy == "deliver_best"
        looks, allowed_percent = self._ranked(tile), live.job.step[tile].max_cloud_percent
        return TooCloudy(
            tile, looks[0].cloud_percent, _count(looks), allowed_percent, len(tiles) - 1, may_settle
        )

    def _ranked(self, tile: str) -> list[Look]:
        """Return the tile's looks, the clearest first."""
        looks = self._looks.get(tile, {}).values()
        return sorted(looks, key=lambda look: (look.cloud_percent, look.capture.output))

    def _best(self, tile: str) -> Look | None:
        """Return the tile's clearest look whose pieces working satellites have reported, if any."""
        return next(filter(self._holders, self._ranked(tile)), None)

    def _holders(self, look: Look) -> int:
        is_superseded = look.capture.output in self._attempts.superseded
        return 0 if is_superseded else self._telemetry.holders.usable_copies(look.capture)

    def _is_awaited(self, look: Look) -> bool:
        """Return whether a look that is not in hand may well exist, since its holders have not had time to say so."""
        state, output = self._state, look.capture.output
        if output in self._attempts.superseded:
            return False
        since_s = state.now_s - state.fleet.policy.cloud.wait_s
        if output in self._inherited and state.term.since_s > since_s:
            return True
        holders = self._telemetry.holders
        down, listed = holders.down(), holders.listed().get(output, ())
        return any(down.get(node, state.detector.boot_s(node)) > since_s for node in listed)


def _latest(looks: Collection[Look]) -> Look:
    return max(looks, key=lambda look: look.capture.output.attempt)


def _count(looks: Collection[Look]) -> int:
    """Return how many looks a tile has had, of which `looks` are still known."""
    return max([len(looks), *(look.number for look in looks)])
