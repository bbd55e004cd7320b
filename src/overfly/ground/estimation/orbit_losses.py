"""Finds what new orbits have taken away from a plan that was made for an earlier version of the fleet.

Nearly every refresh slows some crosslinks and moves some access windows by a fraction of a second. That is no loss:
a plan leaves a guard time after each hop and each capture, and only what no longer fits with that is lost.
"""

import math
from collections.abc import Mapping, Sequence
from functools import lru_cache
from operator import lt
from typing import NamedTuple

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import PRODUCT
from overfly.model.jobs.plan import Hop, Plan, Route, Task, Transfer, hops_of
from overfly.orbits.sky import Sky

_REMEMBERED = 100_000
"""How many verdicts are kept, since every estimate of a job asks for those of its plan again."""


class Loss(NamedTuple):
    """A capture or a contact as it was booked, which cannot take place."""

    about: frozenset[str]
    """The satellites whose new orbits are the cause."""
    fields: dict[str, object]
    """Describes it in the event log, so that the claim can be checked."""


class OrbitLosses(NamedTuple):
    """The parts of a plan that cannot take place."""

    captures: dict[Task, Loss]
    transfers: dict[Transfer, Loss]
    commands: dict[str, Loss]
    """These are listed by the satellite that the command is for."""

    @property
    def about(self) -> frozenset[str]:
        return frozenset(satellite for part in self for loss in part.values() for satellite in loss.about)

    def for_log(self) -> list[dict[str, object]]:
        return [loss.fields for part in self for loss in part.values()]


_NONE = OrbitLosses({}, {}, {})


class OrbitReview:
    """Holds plans against the latest version that `contacts` follows."""

    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self._fleet, self._contacts, self._almanac = fleet, contacts, contacts.almanac
        self.sky = Sky(fleet, contacts.almanac)
        self._loss = lru_cache(_REMEMBERED)(self._find_loss)

    @property
    def version(self) -> int:
        return self._almanac.latest

    def losses(self, plan: Plan) -> OrbitLosses:
        if plan.fleet_version >= self._almanac.latest:
            return _NONE
        versions = plan.fleet_version, self._almanac.digest
        sizes_mb = {task.output: self._fleet.artifact(task.size_mb).size_of(1) for task in plan.tasks}
        ways = {t: (t.source, t.route, sizes_mb.get(t.output, 0) * len(t.pieces)) for t in plan.transfers}
        uplinks = {satellite: (way.station, way.route, 0.0) for satellite, way in plan.command_routes.items()}
        return OrbitLosses(
            {task: loss for task in plan.tasks if (loss := self._loss(versions, task))},
            {transfer: loss for transfer, way in ways.items() if (loss := self._loss(versions, way))},
            {satellite: loss for satellite, way in uplinks.items() if (loss := self._loss(versions, way))},
        )

    def unaware(self, plans: Sequence[Plan], behind: Mapping[str, int]) -> set[str]:
        """Return the satellites that would not point for a contact of `plans`, by their versions in `behind`.

        Add the nodes of which one of a plan's satellites has not heard, since it would reject a route that names them.
        """
        strangers = {
            node
            for nodes in (map(Plan.nodes, plans) if behind and self._fleet.joined else ())
            for node in nodes & self._fleet.joined.keys()
            if self._almanac.joined_in(node) > min(behind.get(other, math.inf) for other in nodes)
        }
        return strangers | {
            end
            for plan in (plans if behind else ())
            for sender, hop in plan.hops()
            for end, peer in ((sender, hop.to), (hop.to, sender))
            if end in behind
            and not hop.booked_until_s
            and self._contacts.added_in(end, peer, hop.opens_s, self._contacts.closes_s(sender, hop))
            > behind[end]
        }

    def _find_loss(self, versions: tuple[int, int], part: Task | tuple[str, Route, float]) -> Loss | None:
        """Return what is lost of a capture, or of a route with its source and the size of its load."""
        planned_in, _ = versions

        def moved(*nodes: str) -> frozenset[str]:
            return frozenset(node for node in nodes if self._almanac.has_moved(node, planned_in))

        if isinstance(part, Task):
            if not (causes := moved(part.node)) or self._is_possible(part, planned_in):
                return None
            span = {"start_s": part.start_s, "end_s": part.end_s}
            return Loss(causes, {"nodes": [part.node], **span, "step": part.output.step})
        source, route, size_mb = part
        for sender, hop in hops_of(source, route):
            if self._fleet.is_station(sender) and self._fleet.is_station(hop.to):
                continue
            if (causes := moved(sender, hop.to)) and (need := self._unmet(planned_in, sender, hop, size_mb)):
                return Loss(causes, {"nodes": [sender, hop.to], "start_s": hop.opens_s, **need})
        return None

    def _is_possible(self, task: Task, planned_in: int) -> bool:
        """Return whether a task still fits into its slot, and a capture has its target in view."""
        hardware = self._almanac.roster(self._fleet, task.start_s).capabilities[task.node]
        slot_s = task.end_s - task.start_s + self._fleet.settings.hop_guard_s
        planned_for = (
            self._almanac.up_to(planned_in)
            .roster(self._fleet, task.start_s)
            .capabilities.get(task.node, hardware)
        )
        if task.op == PRODUCT:
            return True
        if task.target is None:
            return (
                hardware.speedup >= planned_for.speedup
                or hardware.operations[task.op].duration_s(task.size_mb) <= slot_s
            )
        if (camera := hardware.camera) is None or camera.capture_s > slot_s:
            return False
        if any(map(lt, camera.agility, (planned_for.camera or camera).agility)):
            return False
        starts_s = task.start_s, task.start_s + self._fleet.settings.hop_guard_s
        return any(self.sky.sees(task.node, task.target, start_s) for start_s in starts_s)

    def _unmet(self, planned_in: int, sender: str, hop: Hop, size_mb: float) -> dict[str, float] | None:
        """If a hop no longer fits, return the end of its contact as it was booked, and what the hop needs of it."""
        if hop.booked_until_s:
            is_allowed = self._contacts.allows_pass(sender, hop.to, hop.opens_s, hop.booked_until_s)
            return None if is_allowed else {"end_s": hop.booked_until_s}
        plans = self._contacts.as_of(planned_in), self._contacts
        old, new = (plan.around(sender, hop.to, hop.opens_s, hop.end_s) for plan in plans)
        if (old := old or new) is None:
            return {"end_s": hop.end_s}
        settings, slot_s, left = self._fleet.settings, hop.end_s - hop.start_s, new or old
        needed_s = min(
            old.end_s, hop.end_s + (settings.close_guard_s if size_mb else settings.command_guard_s)
        )
        megabits = min(size_mb * 8 / (1 - settings.control_share), slot_s * old.out_mbps)
        # Each slot may overrun by its share of one guard time, so that a whole row of them overruns by no more.
        mbps = megabits / (slot_s * (1 + settings.hop_guard_s / (left.end_s - left.start_s)) + 1e-9)
        if new and new.start_s == hop.opens_s and new.end_s >= needed_s and new.out_mbps >= mbps:
            return None
        return {"end_s": old.end_s, "needed_s": needed_s, "mbps": mbps}
