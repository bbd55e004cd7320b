"""Where a job stands, as well as the ground can tell from minutes away.

The plan is a timetable, and is believed wherever nothing speaks against it. Two things can: an outage of a node
at a time when the plan needs it, and a report that shows otherwise. A wrong belief costs only time. A repair built
on it sends orders, orders draw reports, and those put it right.
"""

import math
from collections.abc import Collection

from overfly.ground.control.health import Health
from overfly.ground.control.news import News
from overfly.model.fleet import GROUND, Fleet
from overfly.model.messages import ON_TIME_S, Detour
from overfly.model.plan import Copy, Output, Plan, Progress, Shipment, Task, piece_count

DETOUR_DOUBT_S = 20
"""A detour is not booked, so it is counted on to arrive only this long after its holder hopes."""
UNHEARD_S = 90
"""A piece that should have come this long ago, and is not reported, is not coming."""
TOLERATED_DELAY_S = 120
TOO_LATE_TO_COPY_S = 300


class Belief:
    def __init__(
        self,
        fleet: Fleet,
        plan: Plan,
        news: News,
        health: Health,
        *,
        product: str,
        now_s: float,
        on_ground: dict[Output, set[int]],
        cut_off: Collection[str],
    ) -> None:
        """`cut_off` are stations that the leader cannot hear."""
        self._fleet = fleet
        self._plan = plan
        self._news = news
        self._health = health
        self._now_s = now_s
        self._on_ground = on_ground
        self._cut_off = cut_off
        self._counts = {t.output: piece_count(t.size_mb, fleet.settings.piece_mb) for t in plan.tasks}
        self._product = next(task.output for task in plan.tasks if task.output.step == product)
        self._ready_s: dict[Output, dict[str, dict[int, float]]] = {output: {} for output in self._counts}
        self._sound: set[str] = set()
        self._waiting: set[str] = set()
        self._shipments: list[Shipment] = []
        self.blamed: set[str] = set()
        """Nodes that are known to have broken the plan, and all those on a part that broke for no known reason."""
        self._follow_timetable()

    @property
    def delivery_s(self) -> float:
        """When the whole product will be on the ground without a repair. Infinite if it will not."""
        ready_s = self._lasting(self._product).get(GROUND, {})
        return max(ready_s.values()) if len(ready_s) == self._counts[self._product] else math.inf

    @property
    def is_delayed(self) -> bool:
        return self.delivery_s > max(self._plan.delivery_s + TOLERATED_DELAY_S, self._now_s)

    @property
    def lacks_second_copy(self) -> bool:
        leaves_s = [s.route[0].end_s for s in self._shipments if s.output == self._product]
        if max(leaves_s, default=-math.inf) < self._now_s + TOO_LATE_TO_COPY_S:
            return False
        for output in (output for output in self._plan.protected if output not in self._news.freed):
            holders = self._lasting(output).values()
            if any(sum(i in pieces for pieces in holders) < 2 for i in range(self._counts[output])):
                return True
        return False

    def progress(self) -> Progress:
        copies = []
        for output in self._counts:
            for node, ready_s in self._lasting(output).items():
                together: dict[float, list[int]] = {}
                for piece, time_s in sorted(ready_s.items()):
                    together.setdefault(max(time_s, self._now_s), []).append(piece)
                copies += [Copy(output, tuple(pieces), node, time_s) for time_s, pieces in together.items()]
        return Progress(
            self._plan,
            frozenset(self._sound),
            frozenset(self._waiting),
            tuple(self._shipments),
            tuple(copies),
            frozenset(o.step for o in self._counts if o in self._news.ends_s),
            tuple(
                Copy(output, tuple(sorted(pieces)), node, heard.at_s)
                for node, heard in self._news.heard.items()
                for output, pieces in heard.held.items()
                if output not in self._counts and heard.boot_s >= self._health.boot_s(node)
            ),
        )

    def _follow_timetable(self) -> None:
        lost = set()
        for detour in self._news.detours.values():
            if detour.output in self._counts and detour.arrival_s is not None:
                output, piece, node = detour.output, detour.piece, detour.destination
                arrival_s = detour.arrival_s + DETOUR_DOUBT_S
                if self._can_leave(detour):
                    self._expect(output, (piece,), node, arrival_s, arrival_s + UNHEARD_S)
                else:
                    lost.add((output, piece, node, arrival_s))
        for copy in self._plan.copies:
            if copy.output in self._counts:
                # A repair may have counted on a detour that has since been lost.
                pieces = [i for i in copy.pieces if (copy.output, i, copy.node, copy.ready_s) not in lost]
                self._expect(copy.output, pieces, copy.node, copy.ready_s, copy.ready_s + UNHEARD_S)
        shipments: dict[Output, list[Shipment]] = {}
        for shipment in sorted(self._plan.shipments, key=lambda s: s.route[0].start_s):
            shipments.setdefault(shipment.output, []).append(shipment)
        holders: dict[Output, list[str]] = {}
        for node, heard in self._news.heard.items():
            for output in heard.held:
                holders.setdefault(output, []).append(node)
        for task in self._plan.tasks:
            self._follow_task(task)
            self._add_reported(task.output, holders.get(task.output, ()))
            for shipment in shipments.get(task.output, ()):
                self._follow_shipment(shipment)

    def _follow_task(self, task: Task) -> None:
        output, node = task.output, task.node
        end_s = self._news.ends_s.get(output, task.end_s)
        heard = self._news.heard.get(node)
        if output not in self._news.made:
            restarted = self._health.boot_s(node) > task.issued_s
            if output in self._news.dropped or restarted or self._health.down.get(node, math.inf) < end_s:
                self.blamed.add(node)
                if output in self._news.dropped and not restarted:
                    self._blame_order(task)
                return
            if output not in self._news.ends_s:
                missed = heard is not None and heard.at_s > task.start_s + ON_TIME_S
                if missed or not self._has_inputs(task):
                    if missed:
                        self.blamed.add(node)
                        self._blame_order(task)
                    if task.target is None and node not in self._health.down:
                        self._waiting.add(output.step)
                    return
        if end_s > task.end_s + ON_TIME_S:
            self._blame_order(task)
        self._sound.add(output.step)
        ready_s = task.end_s if abs(end_s - task.end_s) <= ON_TIME_S else end_s
        self._expect(output, range(self._counts[output]), node, ready_s, end_s + 1)

    def _blame_order(self, task: Task) -> None:
        """A task that had its inputs and still missed its slot may have had its order late."""
        if self._has_inputs(task):
            self.blamed.update(self._news.ways.get(task.output.attempt, {}).get(task.node, ()))

    def _has_inputs(self, task: Task) -> bool:
        return all(self._is_whole(source, task.node, task.start_s) for source in task.inputs)

    def _follow_shipment(self, shipment: Shipment) -> None:
        output = shipment.output
        destination = GROUND if self._fleet.is_station(shipment.destination) else shipment.destination
        at_source = self._ready_s[output].get(shipment.source, {})
        leaves_s = shipment.route[0].start_s
        # A source that has the pieces by now, but had them too late for their slot, has reported a detour.
        by_s = max(
            leaves_s + ON_TIME_S, heard.at_s if (heard := self._news.heard.get(shipment.source)) else 0
        )
        on_its_way = self._is_clear(shipment) and all(
            at_source.get(i, math.inf) <= by_s for i in shipment.pieces
        )
        if not on_its_way:
            return
        detours, arrival_s = self._news.detours, shipment.arrival_s
        on_route = [i for i in shipment.pieces if (output, i, destination, shipment.issued_s) not in detours]
        due_s = max(arrival_s + ON_TIME_S, shipment.needed_s)
        if not self._expect(output, on_route, destination, arrival_s, due_s):
            self.blamed.update((shipment.source, *(hop.to for hop in shipment.route)))
        elif len(on_route) == len(shipment.pieces):
            self._shipments.append(shipment)

    def _can_leave(self, detour: Detour) -> bool:
        """Whether its holder lasts until then. A restart forgets a detour, but an outage that has passed does not."""
        holder, health = detour.about[-1], self._health
        is_gone = holder in health.down or health.boot_s(holder) > detour.at_s
        if is_gone and health.was_out(holder, detour.at_s, detour.leaves_s):
            self.blamed.add(holder)
            return False
        return True

    def _is_clear(self, shipment: Shipment) -> bool:
        """Whether each holder is up from when it takes the pieces until it has passed them on."""
        holder, since_s = shipment.source, shipment.issued_s
        for hop in shipment.route:
            if self._health.was_out(holder, since_s, hop.end_s):
                self.blamed.add(holder)
                return False
            holder, since_s = hop.to, hop.start_s
        if holder in self._cut_off or self._health.was_out(holder, since_s, shipment.arrival_s):
            self.blamed.add(holder)
            return False
        return True

    def _expect(
        self, output: Output, pieces: Collection[int], node: str, ready_s: float, due_s: float
    ) -> bool:
        """Believe that pieces are at a node from `ready_s`, unless it has said otherwise after `due_s`."""
        believed: Collection[int] = pieces
        if node == GROUND:
            if self._now_s > due_s:
                believed = self._on_ground.get(output, set()).intersection(pieces)
        elif (heard := self._news.heard.get(node)) and (heard.at_s > due_s or heard.boot_s > ready_s):
            believed = set(heard.held.get(output, ())).intersection(pieces)
        self._place(output, node, dict.fromkeys(believed, ready_s))
        return len(believed) == len(pieces)

    def _add_reported(self, output: Output, holders: Collection[str]) -> None:
        for node in holders:
            self._place(output, node, self._news.heard[node].held[output])
        if output in self._on_ground:
            self._place(output, GROUND, dict.fromkeys(self._on_ground[output], self._now_s))

    def _place(self, output: Output, node: str, ready_s: dict[int, float]) -> None:
        """Of two times for one piece, the earlier counts."""
        if known := self._ready_s[output].get(node):
            for piece, time_s in ready_s.items():
                if time_s < known.get(piece, math.inf):
                    known[piece] = time_s
        elif ready_s:
            self._ready_s[output][node] = ready_s.copy()

    def _is_whole(self, output: Output, node: str, by_s: float) -> bool:
        ready_s = self._ready_s[output].get(node, {})
        return len(ready_s) == self._counts[output] and max(ready_s.values()) <= by_s + ON_TIME_S

    def _lasting(self, output: Output) -> dict[str, dict[int, float]]:
        """Copies that are still there: a node that has restarted holds only what it has reported since."""
        lasting = {}
        for node, ready_s in self._ready_s[output].items():
            boot_s, heard = self._health.boot_s(node), self._news.heard.get(node)
            reconciled = heard is not None and heard.boot_s >= boot_s
            pieces = (
                {}
                if node in self._health.down
                else {i: s for i, s in ready_s.items() if reconciled or s >= boot_s}
            )
            if len(pieces) < len(ready_s):
                self.blamed.add(node)
            if pieces:
                lasting[node] = pieces
        return lasting
