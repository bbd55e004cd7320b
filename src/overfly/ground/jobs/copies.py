"""The owner of a job's copies: it decides which pieces need another copy, and which copies must go.

A needed piece should have at least two holders, and at most `max_copies` besides those that are to read or send it.
One that is not needed should have none.
The first plan gives an output its second holder, by a transfer or a backup. Every later decision is made here:

| a piece | what is done | by whom |
|---|---|---|
| has one holder, and the plan protects it | a repair reserves a backup | the planner |
| has one holder, and no plan will copy it soon | a *spare* copy goes to a neighbour, on idle link time | its holder |
| has lost a holder | the others, and its relays, are told so: see `losses.py` | ground control |
| has had two holders for a while | each is told that the other still has it | ground control |
| has too many holders | the surplus is deleted | the holders that come last by name |
| is not needed | it is deleted | every holder |

`satellite/copies.py` carries out these orders. It also sends a spare unasked if it has had no word of the other holder
for too long, so a lost copy is made again even if no order can get through.

Orders may be late, repeated, or from two leaders, and must still never leave a piece with fewer than two holders. So a
copy is deleted only in favour of `max_copies` *keepers* that have reported the piece, of which two have names that come
before its holder's. Whatever orders cross, nobody can then tell the first two of all holders to delete theirs. The
other keepers are by preference those that must keep the piece anyway, since relays count on them, and then those from
which a detour will soonest bring it to its destination.
"""

import math
from collections.abc import Iterator

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.attempts import Attempts
from overfly.model.jobs.job import Job, unneeded_steps
from overfly.model.jobs.plan import Output, Plan
from overfly.model.messaging.messages import (
    BELIEVE_S,
    Holding,
    NoteSightings,
    Release,
    SendSpares,
    Sighting,
    Telecommand,
)


class Copies:
    """Keeps the number of holders of each of one job's pieces between its bounds."""

    def __init__(self, state: FleetState, job: Job, telemetry: JobTelemetry, attempts: Attempts) -> None:
        self._state, self._job, self._telemetry, self._attempts = state, job, telemetry, attempts
        self._holders, self._policy = telemetry.holders, state.fleet.policy.repair
        self._spares_asked_s: dict[str, float] = {}
        self._released_s: dict[str, float] = {}
        self._told_s: dict[tuple[str, Output, int], float] = {}
        """For each satellite and piece, the time of the latest sighting that it was sent."""
        self._unneeded: tuple[Plan | None, tuple[int, int], set[Output]] = None, (0, 0), set()
        """The last answer, with its plan and the numbers of saved and of superseded outputs, which only grow."""
        self._found_none: tuple[object, float] = None, 0
        """What was known at the last look for surplus, if that found none, and when it was."""

    # Too few

    def short_of_backup(self, plan: Plan, estimate: JobEstimate) -> list[Output]:
        """Return the protected outputs that are down to one holder, while there is time to copy them."""
        if estimate.product_leaves_s < self._state.now_s + self._policy.too_late_to_copy_s:
            return []
        unneeded = self.unneeded(plan)
        return [o for o in plan.protected if o not in unneeded and estimate.fewest_holders(o) < 2]

    def spare_order(self, node: str, plan: Plan, *, is_stalled: bool) -> Telecommand | None:
        """Return an order for `node` to copy the pieces that it alone has reported, and that no plan will copy soon.

        A plan never looks after the attempts that it has replaced. While no repair can be found, or the job will
        end only hours from now, it cannot be relied on for the others either. A piece that has been there for long
        may have been on a station that has lost it, which the satellite cannot know.
        """
        if not self._is_due(self._spares_asked_s, node):
            return None
        now_s, held = self._state.now_s, self._holders.has_what(node)
        is_far_off = plan.is_repaired and plan.delivery_s > now_s + self._policy.far_off_s
        unplanned = held.keys() - self.unneeded(plan) if is_far_off or is_stalled else self._attempts.replaced
        alone: dict[Output, list[int]] = {}
        for output, first_reported_s in held.items():
            if output in unplanned or min(first_reported_s.values()) < now_s - BELIEVE_S:
                seen = self._who_has(output)
                if pieces := [piece for piece in held[output] if seen.get(piece, {}).keys() <= {node}]:
                    alone[output] = pieces
        return SendSpares(_holdings(alone)) if alone else None

    def note_spares_asked(self, node: str) -> None:
        """Note that a `spare_order` has left. One that found no route is given again at the node's next report."""
        self._spares_asked_s[node] = self._state.now_s

    def sightings(self, node: str, plan: Plan, start_s: float) -> dict[str, NoteSightings]:
        """Return, by satellite, word of the other holders of the pieces that `node` has just reported.

        Without such word, a satellite sends a spare. None is needed if the job, which began at `start_s`, will have
        ended by the time that any satellite would. A belief in a copy is no older than its output.
        """
        now_s, retry_s = self._state.now_s, self._policy.spare_retry_s
        if (over_s := max(now_s, plan.delivery_s) + retry_s) < start_s + BELIEVE_S:
            return {}
        on_ground, tasks = self._state.fleet.ground_addresses, self._telemetry.index(plan).tasks
        news: dict[str, dict[tuple[str, float], dict[Output, list[int]]]] = {}
        for output in self._holders.has_what(node):
            made_s = task.start_s if (task := tasks.get(output)) and task.start_s <= now_s else start_s
            if over_s < made_s + BELIEVE_S:
                continue
            for piece, seen in self._who_has(output).items():
                for holder in (holder for holder in seen if holder not in on_ground and len(seen) > 1):
                    others = [other for other in seen if other != holder]
                    if output in self._telemetry.cloudy:  # Word of a station would have a look copied again.
                        others = [other for other in others if other not in on_ground] or others
                    other = max(others, key=seen.__getitem__)
                    told_s = self._told_s.get((holder, output, piece), made_s)
                    if seen[other] >= told_s + retry_s:
                        self._told_s[holder, output, piece] = seen[other]
                        outputs = news.setdefault(holder, {}).setdefault((other, seen[other]), {})
                        outputs.setdefault(output, []).append(piece)
        return {
            holder: NoteSightings(tuple(Sighting(*at, _holdings(had)) for at, had in sightings.items()))
            for holder, sightings in news.items()
        }

    def _who_has(self, output: Output) -> dict[int, dict[str, float]]:
        """Return the holders that make a spare needless. A look needs one that can mask it, if it can have that."""
        is_for_orbit = output in self._telemetry.cloudy and self._state.fleet.most_terminals > 0
        return self._holders.who_has(output, as_input=is_for_orbit)

    # Too many

    def unsafe(self, plan: Plan) -> set[Output]:
        """Return the plan's outputs that were once saved and are still needed, but no longer have two holders."""
        detector, now_s = self._state.detector, self._state.now_s
        unneeded, saved = self.unneeded(plan), self._telemetry.saved
        tasks = [task for task in plan.tasks if task.output in saved and task.output not in unneeded]
        first_s = min((task.start_s for task in tasks), default=now_s)
        nodes = {*self._telemetry.satellites, *(t.destination for t in plan.transfers)}
        troubled = [node for node in nodes if detector.was_out(node, first_s, now_s)]
        in_doubt = [
            task.output
            for task in tasks
            if any(
                detector.down.get(node, math.inf) > task.start_s
                and detector.was_out(node, task.start_s, now_s)
                for node in (task.node, *troubled)
            )
        ]
        if not in_doubt:
            return set()
        estimate = JobEstimate(self._state, plan, self._telemetry)
        return {output for output in in_doubt if estimate.fewest_holders(output) < 2}

    def release_orders(self, plan: Plan) -> dict[str, Telecommand]:
        """Return, by satellite, the orders to delete pieces that are not needed or have too many holders.

        No order is worth sending shortly before the delivery, which frees everything. Copies that could not be
        spared are looked at again once the holders have changed, and otherwise only now and then.
        """
        if 0 < plan.delivery_s - self._state.now_s < self._policy.spare_retry_s:
            return {}
        unneeded, most = self.unneeded(plan), self._policy.max_copies
        listed = [
            (o, nodes) for o, nodes in self._holders.listed().items() if len(nodes) > most or o in unneeded
        ]
        holding = {node for _, nodes in listed for node in nodes}
        if not (due := {node for node in holding if self._is_due(self._released_s, node)}):
            return {}
        # A station keeps all that it has until the job ends.
        is_station = self._state.fleet.is_station
        reported_s = {node: at_s for node, at_s in self._holders.working().items() if not is_station(node)}
        due.intersection_update(reported_s)
        basis = due, reported_s.keys(), self._basis(plan)
        if basis == self._found_none[0] and self._state.now_s < self._found_none[1] + self._policy.retry_s:
            return {}
        holders = {
            o: [n for n in nodes if n in reported_s] for o, nodes in listed if not due.isdisjoint(nodes)
        }
        if not (unneeded - self._attempts.superseded).isdisjoint(holders):
            unneeded = self.dispensable(plan)
        surplus: dict[str, dict[Output, list[int]]] = {}
        keepers: dict[str, dict[str, dict[Output, list[int]]]] = {}
        for output, nodes in holders.items():
            most = 0 if output in unneeded else self._policy.max_copies
            for piece, kept, spared in self._divide(output, nodes, most, plan) if len(nodes) > most else ():
                for node in spared:
                    surplus.setdefault(node, {}).setdefault(output, []).append(piece)
                    for keeper in kept:
                        pieces = keepers.setdefault(node, {}).setdefault(keeper, {})
                        pieces.setdefault(output, []).append(piece)
        orders: dict[str, Telecommand] = {}
        for node in filter(due.__contains__, surplus):
            holdings, shares = _holdings(surplus[node]), keepers.get(node, {})
            some = {keeper: _holdings(share) for keeper, share in shares.items() if share != surplus[node]}
            since_s = {keeper: reported_s[keeper] for keeper in shares}
            orders[node] = Release(holdings, plan.revision, since_s, kept=some)
            self._holders.free(node, holdings, self._state.now_s + self._policy.spare_retry_s)
            self._released_s[node] = self._state.now_s
        self._found_none = None if orders else basis, self._state.now_s
        return orders

    def _basis(self, plan: Plan) -> object:
        """Return what stays equal for as long as there is no news of the job's copies."""
        telemetry = self._telemetry
        down = telemetry.index(plan).nodes.intersection(self._state.detector.down)
        counts = telemetry.changes_of_stock, len(telemetry.saved), len(self._attempts.superseded)
        return plan.revision, counts, down, self._holders.on_ground()

    def _divide(
        self, output: Output, nodes: list[str], most: int, plan: Plan
    ) -> Iterator[tuple[int, list[str], list[str]]]:
        """Yield each piece of `output`, with the `most` of `nodes` that are to keep it and those that need not."""
        reports = self._telemetry.satellites
        held = {node: self._holders.pieces(node, output) for node in sorted(nodes)}
        index, down = self._telemetry.index(plan), self._state.detector.down
        readers = index.readers.get(output, set()) if most else set()
        transfers = [t for t in index.transfers.get(output, ()) if t.destination not in down] if most else []
        for piece in sorted(set[int]().union(*held.values())):
            have = [node for node, pieces in held.items() if piece in pieces]
            backers = {node for node in have if most and (output, piece) in reports[node].backing}
            have[2:] = sorted(
                have[2:], key=lambda n: (n not in backers, reports[n].sending.get((output, piece), math.inf))
            )
            # A relay counts on the source's copy, so a source is in use until its transfer is known to have arrived.
            pending = (t for t in transfers if piece in t.pieces and t.destination not in have)
            in_use = (readers | backers).union(
                t.source for t in pending if piece not in self._holders.freed(t.destination, output)
            )
            yield piece, have[:most], [node for node in have[most:] if node not in in_use]

    def unneeded(self, plan: Plan) -> set[Output]:
        """Return the superseded attempts, and the plan's outputs that no step needs any more."""
        saved, superseded = self._telemetry.saved, self._attempts.superseded
        known_plan, known_sizes, unneeded = self._unneeded
        if (sizes := (len(saved), len(superseded))) != known_sizes or plan is not known_plan:
            index = self._telemetry.index(plan)
            steps = (
                unneeded_steps(self._job.readers, {o.step for o in saved if o in index.tasks})
                if saved
                else ()
            )
            unneeded = superseded.union(index.outputs[step] for step in steps if step in index.outputs)
            self._unneeded = plan, sizes, unneeded
        return unneeded

    def dispensable(self, plan: Plan) -> set[Output]:
        """Return the unneeded outputs, less any from which a saved one that has lost a holder may be made again."""
        return self._attempts.superseded if self.unsafe(plan) else self.unneeded(plan)

    def _is_due(self, asked_s: dict[str, float], node: str) -> bool:
        return self._state.now_s >= asked_s.get(node, -math.inf) + self._policy.spare_retry_s


def _holdings(pieces: dict[Output, list[int]]) -> tuple[Holding, ...]:
    return tuple(Holding(output, tuple(indices)) for output, indices in pieces.items())
